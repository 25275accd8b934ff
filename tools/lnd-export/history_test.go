package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/lntypes"
	paymentsdb "github.com/lightningnetwork/lnd/payments/db"
	"github.com/lightningnetwork/lnd/routing/route"
	"github.com/lightningnetwork/lnd/shachain"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

// Each HTLC that a row puts into a commitment from `first` on.
func outputsFrom(first uint64, records []*pb.Record) map[string]bool {
	outputs := map[string]bool{}
	for _, record := range all(records, (*pb.Record).GetRevoked) {
		for _, row := range record.Rows {
			for number := max(first, row.First); number <= row.Last; number++ {
				outputs[fmt.Sprint(record.Terms.Funding.Txid, number, row.Incoming, row.Hash160, row.Expiry)] = true
			}
		}
	}
	return outputs
}

func TestAnyCursorGivesEachLaterCommitmentTheSameHtlcs(t *testing.T) {
	t.Parallel()
	h, whole := newHub(t), recorded(t, "hub.state")
	used := all(whole, (*pb.Record).GetRevoked)
	count := uint64(min(len(used[0].Commitments), len(used[1].Commitments)))
	for cut := range count + 2 {
		h.request.Cursors = []*pb.Cursor{{Funding: used[0].Terms.Funding, Next: cut}, {Funding: used[1].Terms.Funding, Next: cut}}
		if cut > count {
			h.refuses("state", "an old copy")
		} else {
			require.True(t, maps.Equal(outputsFrom(cut, whole), outputsFrom(0, h.export("history"))), "from %d", cut)
		}
	}
}

// A used channel of the hub's, as if its peer had revoked `count` commitments.
func revokedUpTo(t *testing.T, count uint64) (channel *channeldb.OpenChannel) {
	require.NoError(t, newHub(t).asLnd(func(_ *channeldb.DB, c *channeldb.OpenChannel) (err error) {
		channel, c.RemoteCommitment.CommitHeight, c.RevocationStore = c, count, shachain.NewRevocationStore()
		for number := range count {
			err = errors.Join(err, c.RevocationStore.AddNextEntry(must(c.RevocationProducer.AtIndex(number))))
		}
		return err
	}))
	return channel
}

func olderLog(c *channeldb.OpenChannel, htlcs func(uint64) []channeldb.HTLC) revocationLog {
	return func(number uint64) (*channeldb.RevocationLog, *channeldb.ChannelCommitment, error) {
		commitment := c.RemoteCommitment
		commitment.Htlcs = htlcs(number)
		return nil, &commitment, nil
	}
}

func TestTheOlderLogLosesItsDustAndAnHtlcThatReturnsGetsANewRow(t *testing.T) {
	c := revokedUpTo(t, 4)
	htlc, dust := channeldb.HTLC{Amt: 5_000_999, RefundTimeout: 300, Incoming: true}, channeldb.HTLC{OutputIndex: -1}
	commitments := [][]channeldb.HTLC{{htlc}, {htlc, dust, htlc}, {dust}, {htlc}}
	record := must(readRevoked(c, 0, olderLog(c, func(number uint64) []channeldb.HTLC { return commitments[number] })))
	var rows, outputs []string
	for _, row := range record.Rows {
		rows = append(rows, fmt.Sprint(row.Incoming, row.Expiry, row.First, row.Last))
	}
	for number, commitment := range record.Commitments {
		for _, output := range commitment.Htlcs {
			outputs = append(outputs, fmt.Sprint(number, output.Row, output.AmountSat))
		}
		require.EqualValues(t, c.RemoteCommitment.LocalBalance/1000, commitment.Amounts.OursSat)
	}
	require.Equal(t, []string{"true 300 0 1", "true 300 3 3"}, rows)
	require.Equal(t, []string{"0 0 5000", "1 0 5000", "1 0 5000", "3 1 5000"}, outputs)
}

func TestARecordStaysWithinTheFormatsLimits(t *testing.T) {
	c := revokedUpTo(t, 5000)
	withNew := func(count int) *pb.Revoked {
		return must(readRevoked(c, 1, olderLog(c, func(number uint64) []channeldb.HTLC {
			htlcs := make([]channeldb.HTLC, count)
			for i := range htlcs {
				htlcs[i].Amt, htlcs[i].RefundTimeout = 1<<40, 1<<20+uint32(i)
				binary.BigEndian.PutUint64(htlcs[i].RHash[:], number)
			}
			return htlcs
		})))
	}
	sparse := withNew(1)
	require.Len(t, sparse.Commitments, 4096)
	require.Equal(t, [][]byte{must(c.RevocationProducer.AtIndex(4095))[:], must(c.RevocationProducer.AtIndex(4096))[:]}, sparse.Roots)
	require.Less(t, proto.Size(withNew(2*483)), 4<<20)
}

func TestAHistoryEndsBeforeAPaymentThatMayStillSucceed(t *testing.T) {
	h := newHub(t)
	first, slow, later, young := lntypes.Preimage{1}, lntypes.Preimage{2}, lntypes.Preimage{3}, lntypes.Preimage{4}
	settle := func(store paymentsdb.DB, it lntypes.Preimage) {
		must(store.SettleAttempt(ctx, it.Hash(), uint64(it[0]), &paymentsdb.HTLCSettleInfo{Preimage: it}))
	}
	require.NoError(t, h.asLnd(func(db *channeldb.DB, c *channeldb.OpenChannel) error {
		store := must(paymentsdb.NewKVStore(db))
		hop := &route.Hop{PubKeyBytes: route.NewVertex(c.IdentityPub), AmtToForward: 1000, OutgoingTimeLock: 300}
		for _, it := range []lntypes.Preimage{first, slow, later, young} {
			hash, created := it.Hash(), time.Now()
			if it != young {
				created = created.Add(-time.Hour)
			}
			require.NoError(t, store.InitPayment(ctx, hash, &paymentsdb.PaymentCreationInfo{PaymentIdentifier: hash, Value: 1000, CreationTime: created}))
			path := route.Route{TotalAmount: 1000, Hops: []*route.Hop{hop}}
			attempt := must(paymentsdb.NewHtlcAttempt(uint64(it[0]), must(btcec.NewPrivateKey()), path, created, &hash))
			if must(store.RegisterAttempt(ctx, hash, &attempt.HTLCAttemptInfo)); it != slow {
				settle(store, it)
			}
		}
		return nil
	}))
	take := func(records []*pb.Record) (preimages []lntypes.Preimage) {
		for _, it := range all(records, (*pb.Record).GetPaid) {
			preimages, h.request.PaidIndex = append(preimages, lntypes.Preimage(it.Preimage)), it.Index
		}
		return preimages
	}
	take(recorded(t, "hub.state"))
	require.Equal(t, []lntypes.Preimage{first}, take(h.export("history")))
	h.requireObstacle("payment "+slow.Hash().String(), "in flight")
	require.NoError(t, h.asLnd(func(db *channeldb.DB, _ *channeldb.OpenChannel) error {
		settle(must(paymentsdb.NewKVStore(db)), slow)
		return nil
	}))
	require.Equal(t, []lntypes.Preimage{slow, later}, take(h.export("history")))
	require.Equal(t, []lntypes.Preimage{young}, take(h.export("state")))
}
