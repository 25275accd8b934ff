package main

import (
	"crypto/sha256"
	"io"

	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

const receiptLine = "picket receipt 1\n"

func withReceipt(change func(*node, *pb.Request) error) func(*node, *pb.Request, io.Writer) error {
	return func(n *node, request *pb.Request, out io.Writer) error {
		if err := change(n, request); err != nil {
			return err
		}
		return writeReceipt(n, request, out)
	}
}

func writeReceipt(n *node, request *pb.Request, out io.Writer) error {
	mark, err := n.currentMark()
	if err != nil {
		return err
	}
	receipt := &pb.Receipt{
		Challenge: request.Challenge, Stage: mark.Stage, ClusterId: mark.ClusterId, Attempt: mark.Attempt, Digest: mark.Digest,
	}
	encoded, err := proto.Marshal(receipt)
	if err != nil {
		return err
	}
	digest := sha256.Sum256(append([]byte(receiptLine), encoded...))
	signed, err := proto.Marshal(&pb.SignedReceipt{Receipt: encoded, Signature: sign(n.key, digest[:])})
	if err == nil {
		_, err = out.Write(signed)
	}
	return err
}
