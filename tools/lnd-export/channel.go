package main

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/wire"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/input"
	"github.com/lightningnetwork/lnd/lnwallet"
	"github.com/lightningnetwork/lnd/lnwire"

	"picket/tools/lnd-export/pb"
)

func outpoint(point wire.OutPoint) *pb.Outpoint {
	return &pb.Outpoint{Txid: point.Hash[:], Index: point.Index}
}

// LND keeps the limits on HTLCs with the side that offers them, and Picket with the side that accepts.
func party(own, other *channeldb.ChannelConfig, script []byte) *pb.Party {
	return &pb.Party{
		Keys: &pb.FiveKeys{
			Funding:    own.MultiSigKey.PubKey.SerializeCompressed(),
			Revocation: own.RevocationBasePoint.PubKey.SerializeCompressed(),
			Payment:    own.PaymentBasePoint.PubKey.SerializeCompressed(),
			Delayed:    own.DelayBasePoint.PubKey.SerializeCompressed(),
			Htlc:       own.HtlcBasePoint.PubKey.SerializeCompressed(),
		},
		DustLimitSat:     uint64(own.DustLimit),
		ReserveSat:       uint64(own.ChanReserve),
		Delay:            uint32(own.CsvDelay),
		HtlcMinimumMsat:  uint64(other.MinHTLC),
		MaxAcceptedHtlcs: uint32(other.MaxAcceptedHtlcs),
		MaxInFlightMsat:  uint64(other.MaxPendingAmount),
		UpfrontScript:    script,
	}
}

func terms(c *channeldb.OpenChannel) *pb.Terms {
	pushed := c.InitialLocalBalance
	if c.IsInitiator {
		pushed = c.InitialRemoteBalance
	}
	return &pb.Terms{
		Funding:      outpoint(c.FundingOutpoint),
		Peer:         c.IdentityPub.SerializeCompressed(),
		CapacitySat:  uint64(c.Capacity),
		IsFunder:     c.IsInitiator,
		PushedMsat:   uint64(pushed),
		Public:       c.ChannelFlags&lnwire.FFAnnounceChannel != 0,
		AliasOnly:    c.ChanType.HasScidAliasChan(),
		MinimumDepth: uint32(c.NumConfsRequired),
		Local:        party(&c.LocalChanCfg, &c.RemoteChanCfg, c.LocalShutdownScript),
		Remote:       party(&c.RemoteChanCfg, &c.LocalChanCfg, c.RemoteShutdownScript),
	}
}

// The channel must have no obstacle.
func (n *node) describe(c *channeldb.OpenChannel, aliases *aliases) (*pb.Channel, error) {
	local, remote := &c.LocalCommitment, &c.RemoteCommitment
	balance, peerBalance := local.LocalBalance, local.RemoteBalance
	if cost := lnwire.NewMSatFromSatoshis(local.CommitFee + 2*lnwallet.AnchorSize); c.IsInitiator {
		balance += cost
	} else {
		peerBalance += cost
	}
	scid := c.ShortChannelID
	if c.IsZeroConf() {
		scid = c.ZeroConfRealScid()
	}
	signature, signatureErr := lnwire.NewSigFromECDSARawSignature(local.CommitSig)
	roots, rootsErr := peerRoots(c, remote.CommitHeight)
	reestablish, reestablishErr := c.ChanSyncMsg()
	next, nextErr := nextCommitment(c)
	if err := errors.Join(signatureErr, rootsErr, reestablishErr, nextErr); err != nil {
		return nil, err
	}
	localTxid, remoteTxid := local.CommitTx.TxHash(), remote.CommitTx.TxHash()
	channel := &pb.Channel{
		Terms:            terms(c),
		Scid:             scid.ToUint64(),
		Aliases:          aliases.ours[c.ShortChannelID.ToUint64()],
		PeerAlias:        aliases.peers[lnwire.NewChanIDFromOutPoint(c.FundingOutpoint)],
		BalanceMsat:      uint64(balance),
		LocalNumber:      local.CommitHeight,
		LocalFeerate:     uint32(local.FeePerKw),
		RemoteNumber:     remote.CommitHeight,
		RemoteFeerate:    uint32(remote.FeePerKw),
		Signature:        signature.RawBytes(),
		Point:            c.RemoteCurrentRevocation.SerializeCompressed(),
		NextPoint:        c.RemoteNextRevocation.SerializeCompressed(),
		Roots:            roots,
		NextIncomingHtlc: local.RemoteHtlcIndex,
		NextOutgoingHtlc: remote.LocalHtlcIndex,
		ReceivedMsat:     uint64(c.TotalMSatReceived),
		SentMsat:         uint64(c.TotalMSatSent),
		RevokedLast:      c.LastWasRevoke,
		Evidence: &pb.Evidence{
			LocalTxid:            localTxid[:],
			RemoteTxid:           remoteTxid[:],
			PeerBalanceMsat:      uint64(peerBalance),
			NextCommitmentNumber: reestablish.NextLocalCommitHeight,
			NextRevocationNumber: reestablish.RemoteCommitTailHeight,
			LastPeerSecret:       reestablish.LastRemoteCommitSecret[:],
			Next:                 next,
		},
	}
	return channel, n.addGossip(channel, c)
}

// The peer's first `count` secrets in BOLT 3's compact form.
func peerRoots(c *channeldb.OpenChannel, count uint64) (roots [][]byte, err error) {
	for bit := 47; bit >= 0; bit-- {
		if count>>bit&1 == 1 {
			secret, err := c.RevocationStore.LookUp(count>>bit<<bit - 1)
			if err != nil {
				return nil, err
			}
			roots = append(roots, secret[:])
		}
	}
	return roots, nil
}

// LND builds a next commitment only on its way to signing it. This signer fails with the transaction,
// which is before LND stores anything.
type keylessSigner struct{ input.Signer }

type unsigned struct{ tx *wire.MsgTx }

func (unsigned) Error() string { return "this signer has no key" }

func (keylessSigner) SignOutputRaw(tx *wire.MsgTx, _ *input.SignDescriptor) (input.Signature, error) {
	return nil, unsigned{tx}
}

// Returns nil if we can offer no HTLC.
func nextCommitment(c *channeldb.OpenChannel) (*pb.NextCommitment, error) {
	const expiry = 500
	pool := lnwallet.NewSigPool(1, keylessSigner{})
	if err := pool.Start(); err != nil {
		return nil, err
	}
	defer pool.Stop()
	channel, err := lnwallet.NewLightningChannel(keylessSigner{}, c, pool)
	if err != nil {
		return nil, err
	}
	// An HTLC with an output shows more, and dust is still worth having.
	for _, wanted := range []lnwire.MilliSatoshi{5_000_000, 1_000} {
		amount := max(wanted, c.LocalChanCfg.MinHTLC)
		id, err := channel.AddHTLC(&lnwire.UpdateAddHTLC{Amount: amount, Expiry: expiry}, nil)
		if err != nil {
			continue
		}
		_, err = channel.SignNextCommitment(ctx)
		built, ok := errors.AsType[unsigned](err)
		if !ok {
			return nil, fmt.Errorf("LND built no next commitment: %w", err)
		}
		txid := built.tx.TxHash()
		return &pb.NextCommitment{Txid: txid[:], HtlcId: id, AmountMsat: uint64(amount), Expiry: expiry}, nil
	}
	return nil, nil
}
