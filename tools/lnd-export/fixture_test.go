package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/lnwire"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

const fixtures = "../../crates/import/fixtures/"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The fixture's hub, stopped.
type hub struct {
	*testing.T
	folder    string
	arguments []string
	request   *pb.Request
	identity  *age.HybridIdentity
}

var finishPermit, undoPermit = []byte("finish"), []byte("undo")

func newHub(t *testing.T) *hub {
	folder, census, identity := t.TempDir(), must(readCensus(fixtures+"hub.census")), must(age.GenerateHybridIdentity())
	require.NoError(t, exec.Command("tar", "--no-same-owner", "-xf", fixtures+"lnd.tar.xz", "-C", folder).Run())
	finishHash, undoHash := sha256.Sum256(finishPermit), sha256.Sum256(undoPermit)
	h := &hub{
		T: t, folder: folder, identity: identity,
		arguments: []string{"--lnddir", folder, "--wallet-unlock-password-file", folder + "/password", "--rpcserver", "unix://" + folder + "/none"},
		request: &pb.Request{
			ClusterId: []byte("fixture"), NodeId: census.NodeId, Token: census.Token, Recipient: identity.Recipient().String(),
			Challenge: []byte("challenge"), Attempt: []byte("first"), Digest: endOf(recorded(t, "hub.state")).Digest,
			FinishPermitHash: finishHash[:], UndoPermitHash: undoHash[:],
		},
	}
	h.stampAtRest()
	return h
}

// The recorded stamp names a database that is gone.
func (h *hub) stampAtRest() {
	require.NoError(h, h.asLnd(func(db *channeldb.DB, _ *channeldb.OpenChannel) error {
		return addInvoice(db, stampMemo+must(identify(h.options())), newToken(), 0)
	}))
}

// Postgres and the native SQL tables need a server or an LND, and are in `lab/interop`.
func onEachBackend(t *testing.T, test func(*hub)) {
	t.Parallel()
	for _, backend := range []string{lncfg.BoltBackend, lncfg.SqliteBackend, lncfg.EtcdBackend} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			h := newHub(t)
			if backend != lncfg.BoltBackend {
				h.moveTo(backend)
			}
			test(h)
		})
	}
}

func (h *hub) options() *options {
	o, _, err := parseOptions(append(slices.Clone(h.arguments), "verb"))
	require.NoError(h, err)
	return o
}

func (h *hub) moveTo(backend string) {
	old := h.options()
	h.arguments = append(h.arguments, "--db.backend", backend)
	if backend == lncfg.EtcdBackend {
		server, stop, err := kvdb.StartEtcdTestBackend(h.TempDir(), 0, 0, "")
		require.NoError(h, err)
		h.Cleanup(stop)
		h.arguments = append(h.arguments, "--db.etcd.host", server.Host, "--db.etcd.disabletls")
	}
	for _, at := range old.places() {
		if backend == lncfg.SqliteBackend {
			must(kvdb.Open(backend, ctx, lncfg.GetSqliteConfigKVDB(h.options().DB.Sqlite), at.folder, at.sqliteFile, at.namespace)).Close()
		}
	}
	h.copyDatabases(old, h.options())
	for _, at := range old.places() {
		require.NoError(h, os.Remove(filepath.Join(at.folder, at.boltFile)))
	}
	h.stampAtRest()
}

func (o *options) places() []place { return []place{o.channelsPlace(), o.walletPlace()} }

func (h *hub) copyDatabases(old, next *options) {
	for i, at := range old.places() {
		from, to := must(openBackend(old.DB, at, false)), must(openBackend(next.DB, next.places()[i], true))
		source := must(from.BeginReadTx())
		require.NoError(h, to.Update(func(tx kvdb.RwTx) error {
			return source.ForEachBucket(func(name []byte) error {
				return copyBucket(source.ReadBucket(name), must(tx.CreateTopLevelBucket(name)))
			})
		}, func() {}))
		source.Rollback()
		from.Close()
		to.Close()
	}
}

func copyBucket(from kvdb.RBucket, to kvdb.RwBucket) error {
	if err := to.SetSequence(from.Sequence()); err != nil {
		return err
	}
	return from.ForEach(func(key, value []byte) error {
		if inner := from.NestedReadBucket(key); inner != nil {
			return copyBucket(inner, must(to.CreateBucketIfNotExists(key)))
		}
		return to.Put(key, value)
	})
}

// A hash of every key and value in both databases.
func (h *hub) contents() []byte {
	o, digest := h.options(), sha256.New()
	var add func(kvdb.RBucket) error
	add = func(bucket kvdb.RBucket) error {
		return bucket.ForEach(func(key, value []byte) error {
			if fmt.Fprintf(digest, "%x=%x\n", key, value); value == nil {
				if inner := bucket.NestedReadBucket(key); inner != nil {
					return add(inner)
				}
			}
			return nil
		})
	}
	for _, at := range o.places() {
		db := must(openBackend(o.DB, at, false))
		tx := must(db.BeginReadTx())
		require.NoError(h, tx.ForEachBucket(func(name []byte) error { return add(tx.ReadBucket(name)) }))
		tx.Rollback()
		db.Close()
	}
	return digest.Sum(nil)
}

func (h *hub) withNode(use func(*node)) {
	n := must(openNode(h.options(), true))
	defer n.close()
	use(n)
}

// Opens the channel database as LND does when it starts, and gives it and a used channel to `use`.
func (h *hub) asLnd(use func(*channeldb.DB, *channeldb.OpenChannel) error) error {
	o := h.options()
	backend := must(openBackend(o.DB, o.channelsPlace(), true))
	defer backend.Close()
	db, err := channeldb.CreateWithBackend(backend)
	if err != nil {
		return err
	}
	channels := must(db.ChannelStateDB().FetchAllChannels())
	return use(db, channels[slices.IndexFunc(channels, func(c *channeldb.OpenChannel) bool { return c.Capacity == 4_000_000 })])
}

func (h *hub) run(verb string) ([]byte, error) {
	request := proto.Clone(h.request).(*pb.Request)
	if request.Permit == nil {
		request.Permit = []byte(verb)
	}
	var out bytes.Buffer
	err := run(append(slices.Clone(h.arguments), verb), bytes.NewReader(must(proto.Marshal(request))), &out)
	return out.Bytes(), err
}

func (h *hub) refuses(verb, text string) {
	h.Helper()
	_, err := h.run(verb)
	require.ErrorContains(h, err, text)
}

func (h *hub) export(verb string) []*pb.Record {
	return parse(h.T, must(io.ReadAll(must(age.Decrypt(bytes.NewReader(must(h.run(verb))), h.identity)))))
}

func (h *hub) receipt(verb string) *pb.Receipt {
	signed, receipt := &pb.SignedReceipt{}, &pb.Receipt{}
	require.NoError(h, proto.Unmarshal(must(h.run(verb)), signed))
	require.NoError(h, proto.Unmarshal(signed.Receipt, receipt))
	requireSigned(h.T, h.request.NodeId, append([]byte("picket receipt 1\n"), signed.Receipt...), signed.Signature)
	require.Equal(h, h.request.Challenge, receipt.Challenge)
	return receipt
}

func requireSigned(t *testing.T, id, text, signature []byte) {
	digest, compact := sha256.Sum256(text), must(lnwire.NewSigFromWireECDSA(signature))
	require.True(t, must(compact.ToSignature()).Verify(digest[:], must(btcec.ParsePubKey(id))))
}

func recorded(t *testing.T, name string) []*pb.Record {
	return parse(t, must(os.ReadFile(fixtures+name)))
}

// Also checks the end.
func parse(t *testing.T, plain []byte) (records []*pb.Record) {
	frames, signed := bytes.NewReader(plain[len(exportLine):]), plain
	for frames.Len() > 0 {
		signed = plain[:len(plain)-frames.Len()]
		records = append(records, &pb.Record{})
		require.NoError(t, protodelim.UnmarshalFrom(frames, records[len(records)-1]))
	}
	require.EqualValues(t, len(records)-1, endOf(records).Records)
	requireSigned(t, records[0].GetHeader().NodeId, signed, endOf(records).Signature)
	return records
}

func endOf(records []*pb.Record) *pb.End { return records[len(records)-1].GetEnd() }

func all[T any](records []*pb.Record, get func(*pb.Record) *T) (found []*T) {
	for _, record := range records {
		if it := get(record); it != nil {
			found = append(found, it)
		}
	}
	return found
}
