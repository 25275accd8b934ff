package main

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript"
	"github.com/btcsuite/btcd/wire"
	"github.com/btcsuite/btcwallet/waddrmgr"
	"github.com/btcsuite/btcwallet/wtxmgr"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/lnwire"
	"github.com/stretchr/testify/require"

	"picket/tools/lnd-export/pb"
)

type change = func(*channeldb.OpenChannel) error

// Stores an edited twin of the channel, on another output and with nothing revoked.
func twin(edit func(*channeldb.OpenChannel)) change {
	return func(c *channeldb.OpenChannel) error {
		c.FundingOutpoint.Index += 10
		c.RemoteCommitment.CommitHeight = 0
		edit(c)
		return c.SyncPending(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, 1)
	}
}

func (h *hub) requireObstacle(subject, reason string) {
	h.Helper()
	state := h.export("state")
	found := all(state, (*pb.Record).GetObstacle)
	require.Len(h, found, 1)
	require.Equal(h, subject, found[0].Subject)
	require.Contains(h, found[0].Reason, reason)
	h.request.Digest = endOf(state).Digest
	h.refuses("mark", subject)
	require.Equal(h, pb.Stage_STAGE_UNMARKED, h.receipt("receipt").Stage)
}

func TestEachChannelThatCannotMoveIsNamedAndStopsTheMark(t *testing.T) {
	type channel = *channeldb.OpenChannel
	flip := func(bits channeldb.ChannelType) change { return twin(func(c channel) { c.ChanType ^= bits }) }
	fee := []channeldb.LogUpdate{{UpdateMsg: &lnwire.UpdateFee{FeePerKw: 300}}}
	for _, it := range []struct {
		reason string
		change change
	}{
		{"no anchors", flip(channeldb.AnchorOutputsBit | channeldb.ZeroHtlcTxFeeBit)},
		{"early anchors", flip(channeldb.ZeroHtlcTxFeeBit)},
		{"taproot", flip(channeldb.SimpleTaprootFeatureBit)},
		{"lease", flip(channeldb.LeaseExpirationBit)},
		{"unknown", flip(1 << 20)},
		{"opening", flip(channeldb.ZeroConfBit)},
		{"opening", twin(func(c channel) { c.IsPending = true })},
		{"opening", twin(func(c channel) { c.RemoteNextRevocation = nil })},
		{"before block 600000", twin(func(c channel) { c.ChanType, c.ThawHeight = c.ChanType|channeldb.FrozenBit, 600_000 })},
		{"pending HTLCs", twin(func(c channel) { c.LocalCommitment.Htlcs = []channeldb.HTLC{{}} })},
		{"pending HTLCs", twin(func(c channel) { c.RemoteCommitment.Htlcs = []channeldb.HTLC{{}} })},
		{"under way", twin(func(c channel) { c.RemoteCommitment.FeePerKw++ })},
		{"under way", twin(func(c channel) { c.RemoteCommitment.RemoteHtlcIndex++ })},
		{"under way", func(c channel) error {
			return c.AppendRemoteCommitChain(&channeldb.CommitDiff{Commitment: c.RemoteCommitment, CommitSig: &lnwire.CommitSig{}})
		}},
		{"under way", func(c channel) error { _, err := c.UpdateCommitment(&c.LocalCommitment, fee); return err }},
		{"ChanStatusLocalDataLoss", func(c channel) error { return c.MarkDataLoss(c.IdentityPub) }},
		{"closing", func(c channel) error {
			return c.MarkShutdownSent(channeldb.NewShutdownInfo(c.LocalShutdownScript, true))
		}},
		{"closing", func(c channel) error {
			return c.CloseChannel(&channeldb.ChannelCloseSummary{ChanPoint: c.FundingOutpoint, RemotePub: c.IdentityPub, IsPending: true})
		}},
	} {
		t.Run(it.reason, func(t *testing.T) {
			t.Parallel()
			h, subject := newHub(t), "channel "
			require.NoError(t, h.asLnd(func(_ *channeldb.DB, c channel) error {
				defer func() { subject += c.FundingOutpoint.String() }()
				return it.change(c)
			}))
			h.requireObstacle(subject, it.reason)
		})
	}
}

func TestAConfirmedZeroConfChannelMovesWithItsRealShortId(t *testing.T) {
	h, confirmed := newHub(t), lnwire.ShortChannelID{BlockHeight: 7}
	require.NoError(t, h.asLnd(func(_ *channeldb.DB, c *channeldb.OpenChannel) error {
		zeroConf := twin(func(c *channeldb.OpenChannel) {
			c.ChanType |= channeldb.ZeroConfBit
		})
		return errors.Join(zeroConf(c), c.MarkRealScid(confirmed))
	}))
	var ids []uint64
	for _, channel := range all(h.export("state"), (*pb.Record).GetChannel) {
		ids = append(ids, channel.Scid)
	}
	require.Contains(t, ids, confirmed.ToUint64())
}

func TestACoinStopsTheMarkUnlessLndOnlyWatchesIt(t *testing.T) {
	h, deposit := newHub(t), &wire.MsgTx{TxIn: []*wire.TxIn{{}}}
	o := h.options()
	db := must(openBackend(o.DB, o.walletPlace(), true))
	scope := must(must(unlockWallet(db, o)).manager.FetchScopedKeyManager(waddrmgr.KeyScopeBIP0084))
	require.NoError(t, db.Update(func(tx kvdb.RwTx) error {
		addresses, transactions := tx.ReadWriteBucket(addressesBucket), tx.ReadWriteBucket(transactionsBucket)
		watched := must(scope.ImportPublicKey(addresses, must(btcec.NewPrivateKey()).PubKey(), &waddrmgr.BlockStamp{}))
		for _, it := range append(must(scope.NextExternalAddresses(addresses, 0, 1)), watched) {
			deposit.AddTxOut(wire.NewTxOut(1000, must(txscript.PayToAddrScript(it.Address()))))
		}
		store, record := must(wtxmgr.Open(transactions, o.network)), must(wtxmgr.NewTxRecordFromMsgTx(deposit, time.Now()))
		return errors.Join(store.InsertTx(transactions, record, nil),
			store.AddCredit(transactions, record, nil, 0, false), store.AddCredit(transactions, record, nil, 1, false))
	}, func() {}))
	db.Close()
	h.requireObstacle("coin "+deposit.TxID()+":0", "still in LND's wallet")
}
