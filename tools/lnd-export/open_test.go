package main

import (
	"net"
	"os"
	"slices"
	"testing"

	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/kvdb/etcd"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

func bodyOf(records []*pb.Record) (body [][]byte) {
	for _, record := range records[1 : len(records)-1] {
		body = append(body, must(proto.Marshal(record)))
	}
	return body
}

// The importer's tests prove the recorded exports.
func TestEachBackendGivesTheRecordedExportsAndStaysUnchanged(t *testing.T) {
	onEachBackend(t, func(h *hub) {
		before := h.contents()
		for _, kind := range []string{"keys", "state"} {
			require.ElementsMatch(h, bodyOf(recorded(t, "hub."+kind)), bodyOf(h.export(kind)))
		}
		require.Subset(h, bodyOf(recorded(t, "hub.state")), bodyOf(h.export("history")))
		require.Equal(h, pb.Stage_STAGE_UNMARKED, h.receipt("receipt").Stage)
		require.Equal(h, before, h.contents())
	})
}

func TestAWrongPathOrBackendCreatesNothing(t *testing.T) {
	h, empty := newHub(t), t.TempDir()
	usual := h.arguments
	for _, wrong := range [][]string{{"--datadir", empty}, {"--datadir", empty, "--db.backend", "sqlite"}, {"--db.backend", "sqlite"}} {
		h.arguments = append(wrong, usual...)
		h.refuses("mark", "LND's database is not there")
	}
	require.Empty(t, must(os.ReadDir(empty)))
	require.Len(t, must(os.ReadDir(h.options().graphDir())), 1)
}

func TestTheCommandLineOverridesLndConf(t *testing.T) {
	h := newHub(t)
	text := "; a comment\r\n[Application Options]\r\nalias=hub\r\nrpclisten=127.0.0.1:1\r\ndatadir=/data\r\n[Bitcoin]\r\nbitcoin.mainnet=1\r\n" +
		"[Bitcoind]\r\nbitcoind.rpcuser=u\r\n[db]\r\ndb.backend=etcd\r\n[postgres]\r\ndb.postgres.dsn=postgres://u@h/d?sslmode=disable\r\n"
	require.NoError(t, os.WriteFile(h.folder+"/lnd.conf", []byte(text), 0o600))
	h.arguments = []string{"--lnddir", h.folder, "--db.backend", "postgres"}
	o := h.options()
	require.Equal(t, []string{"/data/graph/mainnet", "127.0.0.1:1", "postgres", "postgres://u@h/d?sslmode=disable"},
		[]string{o.graphDir(), o.RPCServer, o.DB.Backend, o.DB.Postgres.Dsn})
}

func TestADatabaseThatItCannotTrustIsRefused(t *testing.T) {
	for refusal, change := range map[string]func(*channeldb.DB) error{
		"is at version 36":    func(db *channeldb.DB) error { return db.PutMeta(&channeldb.Meta{DbVersionNumber: 36}) },
		"--db.use-native-sql": (*channeldb.DB).SetInvoiceBucketTombstone,
		"another program has retired it": func(db *channeldb.DB) error {
			return db.Update(func(tx kvdb.RwTx) error { return channeldb.AddMarker(tx, channeldb.TombstoneKey, []byte("migrated")) }, func() {})
		},
	} {
		h := newHub(t)
		require.NoError(t, h.asLnd(func(db *channeldb.DB, _ *channeldb.OpenChannel) error { return change(db) }))
		for verb := range verbs {
			h.refuses(verb, refusal)
		}
	}
}

func TestAnotherNodeOrPasswordIsRefused(t *testing.T) {
	h := newHub(t)
	h.request.NodeId[5]++
	h.refuses("mark", "this is the database of node")
	require.NoError(t, os.WriteFile(h.folder+"/password", []byte("another"), 0o600))
	h.refuses("keys", "password is missing or wrong")
}

func TestARunningLndIsNeitherExportedNorMarked(t *testing.T) {
	h := newHub(t)
	h.withNode(func(*node) { h.refuses("state", "is in use") })
	api := must(net.Listen("tcp", "127.0.0.1:0"))
	defer api.Close()
	h.arguments = append(h.arguments, "--rpcserver", api.Addr().String())
	h.refuses("state", "LND answers")
	h.refuses("mark", "LND answers")
}

func TestTheDatabaseShowsAnLndWhoseApiIsElsewhere(t *testing.T) {
	onEachBackend(t, func(h *hub) {
		if o := h.options(); o.DB.Backend == lncfg.EtcdBackend {
			client, _, _, err := etcd.NewEtcdClient(ctx, *o.DB.Etcd)
			require.NoError(h, err)
			defer client.Close()
			must(client.Put(ctx, lncfg.DefaultEtcdElectionPrefix+"/1", "standby"))
		}
		require.NoError(h, h.asLnd(func(*channeldb.DB, *channeldb.OpenChannel) error {
			h.refuses("mark", "is in use")
			return nil
		}))
	})
}

func TestTheStampRemembersWhereLndAnswers(t *testing.T) {
	h := newHub(t)
	given, socket := *h, h.folder+"/api"
	given.arguments = append(slices.Clone(h.arguments), "--rpcserver", "unix://"+socket)
	require.NoError(t, h.stamp(&given))
	defer must(net.Listen("unix", socket)).Close()
	h.refuses("mark", "LND answers")
}

func TestNoReceiptIsGivenBesideAnExporterThatMayYetMark(t *testing.T) {
	h := newHub(t)
	turn := must(takeTurn(h.options()))
	h.refuses("receipt", "still runs")
	turn.Close()
	h.receipt("receipt")
}

func TestASettingOverridesEitherFormOfDsn(t *testing.T) {
	for dsn, expected := range map[string]string{
		"postgres://u@h/d?sslmode=disable&synchronous_commit=off": "postgres://u@h/d?sslmode=disable&synchronous_commit=on",
		"postgresql:///d": "postgresql:///d?synchronous_commit=on",
		"host=h dbname=d": "host=h dbname=d synchronous_commit=on",
	} {
		require.Equal(t, expected, withSetting(dsn, "synchronous_commit", "on"))
	}
}
