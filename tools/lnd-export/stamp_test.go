package main

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/invoices"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/lntypes"
	"github.com/lightningnetwork/lnd/lnwire"
	"github.com/stretchr/testify/require"

	"picket/tools/lnd-export/pb"
)

const notOriginal = "not the database that LND ran on"

func newToken() (token lntypes.Preimage) {
	rand.Read(token[:])
	return token
}

func addInvoice(db *channeldb.DB, memo string, preimage lntypes.Preimage, age time.Duration) error {
	terms := invoices.ContractTerm{PaymentPreimage: &preimage, Features: lnwire.EmptyFeatureVector()}
	_, err := db.AddInvoice(ctx, &invoices.Invoice{Memo: []byte(memo), CreationDate: time.Now().Add(-age), Terms: terms}, preimage.Hash())
	return err
}

// Runs `stamp` with the options of `given`, while LND runs on this hub.
func (h *hub) stamp(given *hub) error {
	token := newToken()
	return h.asLnd(func(db *channeldb.DB, _ *channeldb.OpenChannel) error {
		return stamp(given.options(), token[:], func(memo string, preimage []byte) error {
			return addInvoice(db, memo, lntypes.Preimage(preimage), 0)
		})
	})
}

func (h *hub) copy() *hub {
	other := *h
	other.folder = h.TempDir()
	require.NoError(h, os.CopyFS(other.folder, os.DirFS(h.folder)))
	other.arguments = append(slices.Clone(h.arguments), "--lnddir", other.folder, "--db.etcd.namespace", other.folder)
	if h.options().DB.Backend == lncfg.EtcdBackend {
		h.copyDatabases(h.options(), other.options())
	}
	return &other
}

func TestACopyMadeAfterTheStampIsNeitherProvedNorMarkedNorUndone(t *testing.T) {
	onEachBackend(t, func(h *hub) {
		unmarked := h.copy()
		h.receipt("mark")
		for _, other := range []*hub{unmarked, h.copy()} {
			before := other.contents()
			for _, verb := range []string{"state", "receipt", "mark", "finish", "undo"} {
				other.refuses(verb, notOriginal)
			}
			other.export("keys")
			require.Equal(h, before, other.contents())
		}
	})
}

func TestOnlyTheDatabaseThatLndHasOpenIsStamped(t *testing.T) {
	onEachBackend(t, func(h *hub) {
		other := h.copy()
		require.ErrorIs(h, h.stamp(other), errNotRunning)
		other.refuses("mark", notOriginal)

		// LND goes on there, and that database is later written over the first.
		require.NoError(h, other.stamp(other))
		other.receipt("receipt")
		h.copyDatabases(other.options(), h.options())
		h.refuses("mark", notOriginal)
		require.NoError(h, h.stamp(h))
		h.receipt("mark")
	})
}

func TestTheOperatorsWordEndsAMoveButBeginsNone(t *testing.T) {
	h := newHub(t)
	unmarked := h.copy()
	h.receipt("mark")
	for verb, stage := range map[string]pb.Stage{"finish": pb.Stage_STAGE_FINAL, "undo": pb.Stage_STAGE_UNMARKED} {
		restarted := h.copy()
		restarted.refuses(verb, "repeat this with --only-database")
		restarted.arguments = append(restarted.arguments, "--only-database")
		require.Equal(t, stage, restarted.receipt(verb).Stage)
	}
	o := unmarked.options()
	o.OnlyDatabase = true
	unmarked.withNode(func(n *node) {
		n.network = &chaincfg.MainNetParams
		require.ErrorContains(t, n.requireOriginal(o, true), stampAgain)
		require.NoError(t, n.requireOriginal(o, false))
	})
}

func TestAStateNeedsAFreshStamp(t *testing.T) {
	h := newHub(t)
	h.request.Token[0]++
	h.refuses("state", "lacks the census's stamp")

	fresh, old := lntypes.Preimage{1}, lntypes.Preimage{2}
	for token, age := range map[lntypes.Preimage]time.Duration{fresh: 50 * time.Minute, old: 70 * time.Minute} {
		require.NoError(t, h.asLnd(func(db *channeldb.DB, _ *channeldb.OpenChannel) error {
			return addInvoice(db, "", token, age)
		}))
	}
	h.withNode(func(n *node) {
		n.network = &chaincfg.MainNetParams
		require.NoError(t, n.requireStamp(fresh[:], false))
		require.ErrorContains(t, n.requireStamp(old[:], false), "over an hour old")
		require.NoError(t, n.requireStamp(old[:], true))
	})
}

func TestAReplicaThatKeepsUpIsNotStamped(t *testing.T) {
	h := newHub(t)
	h.moveTo(lncfg.SqliteBackend)
	replica, token := h.copy(), newToken()
	err := stamp(replica.options(), token[:], func(memo string, preimage []byte) error {
		add := func(db *channeldb.DB, _ *channeldb.OpenChannel) error {
			return addInvoice(db, memo, lntypes.Preimage(preimage), 0)
		}
		if err := h.asLnd(add); err != nil {
			return err
		}
		return replica.asLnd(add)
	})
	require.ErrorContains(t, err, "as a replica or a mirror does")
}
