package main

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"strings"
	"sync"

	"filippo.io/age"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/lightningnetwork/lnd/channeldb"
	"google.golang.org/protobuf/encoding/protodelim"

	"picket/tools/lnd-export/pb"
)

const exportLine = "picket export 1\n"

// Encrypts an export for the request's recipient. One that fails has no valid end.
func sealed(write func(*node, *pb.Request, io.Writer) error) func(*node, *pb.Request, io.Writer) error {
	return func(n *node, request *pb.Request, out io.Writer) error {
		recipients, err := age.ParseRecipients(strings.NewReader(request.Recipient))
		if err != nil {
			return fmt.Errorf("the request's recipient: %w", err)
		}
		plain, err := age.Encrypt(out, recipients...)
		if err != nil {
			return err
		}
		if err := write(n, request, plain); err != nil {
			return err
		}
		return plain.Close()
	}
}

// An export that is being written. Several goroutines may add to it.
type export struct {
	lock    sync.Mutex
	out     io.Writer
	written hash.Hash
	records uint64
}

// Writes the first line, the header with its common fields filled in, the body and the end.
func (n *node) export(out io.Writer, request *pb.Request, header *pb.Header, digested []*pb.Record, body func(*export) error) error {
	header.GenesisHash, header.NodeId, header.ClusterId = n.network.GenesisHash[:], n.id(), request.ClusterId
	header.Backend, header.Schema = n.backend, channeldb.LatestDBVersion()
	e := &export{written: sha256.New()}
	e.out = io.MultiWriter(out, e.written)
	if _, err := io.WriteString(e.out, exportLine); err != nil {
		return err
	}
	if err := e.add(append([]*pb.Record{{Record: &pb.Record_Header{Header: header}}}, digested...)...); err != nil {
		return err
	}
	if err := body(e); err != nil {
		return err
	}
	digest, err := digestOf(digested)
	if err != nil {
		return err
	}
	end := &pb.End{Records: e.records, Digest: digest, Signature: sign(n.key, e.written.Sum(nil))}
	return e.add(&pb.Record{Record: &pb.Record_End{End: end}})
}

func (e *export) add(records ...*pb.Record) error {
	e.lock.Lock()
	defer e.lock.Unlock()
	e.records += uint64(len(records))
	return writeFrames(e.out, records)
}

func writeFrames(out io.Writer, records []*pb.Record) error {
	for _, record := range records {
		if _, err := protodelim.MarshalTo(out, record); err != nil {
			return err
		}
	}
	return nil
}

func digestOf(records []*pb.Record) ([]byte, error) {
	digest := sha256.New()
	err := writeFrames(digest, records)
	return digest.Sum(nil), err
}

func sign(key *btcec.PrivateKey, digest []byte) []byte {
	// The first byte serves only to recover the key.
	return ecdsa.SignCompact(key, digest, true)[1:]
}
