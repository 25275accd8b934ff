package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lightningnetwork/lnd/channeldb"

	"picket/tools/lnd-export/pb"
)

// The reasons that the census and the state share.
const (
	closeIt       = "; close it, and wait until LND has swept it"
	isTaproot     = "it is a taproot channel" + closeIt
	isLeased      = "its scripts enforce a lease" + closeIt
	hasNoAnchors  = "it has no anchors" + closeIt
	isUnknownType = "its type is unknown" + closeIt
	isFrozen      = "we promised not to close it before block %d, which Picket would not know; wait for that block"
	isOpening     = "it is still opening; wait until it is active and has six confirmations"
	isClosing     = "it is closing; wait until LND has swept it"
	hasStatus     = "LND holds it as %v; wait until it is closed and swept"
	hasHtlcs      = "it has pending HTLCs; run LND with --rejecthtlc until they have ended"
	isInFlight    = "it is in flight; run LND until it has ended"
	isInWallet    = "it is still in LND's wallet; send it to Picket's, and wait for a confirmation"
)

func obstacle(kind string, name any, reason string) *pb.Obstacle {
	return &pb.Obstacle{Subject: fmt.Sprint(kind, " ", name), Reason: reason}
}

func typeObstacle(kind channeldb.ChannelType) string {
	const needed = channeldb.SingleFunderTweaklessBit | channeldb.AnchorOutputsBit | channeldb.ZeroHtlcTxFeeBit
	const allowed = channeldb.NoFundingTxBit | channeldb.FrozenBit | channeldb.ZeroConfBit |
		channeldb.ScidAliasChanBit | channeldb.ScidAliasFeatureBit
	switch {
	case kind&^allowed == needed:
		return ""
	case kind.IsTaproot():
		return isTaproot
	case kind.HasLeaseExpiration():
		return isLeased
	case !kind.HasAnchors():
		return hasNoAnchors
	case !kind.ZeroHtlcTxFee():
		return "it has the early anchors, with fees in HTLC transactions" + closeIt
	}
	return isUnknownType
}

// Returns why the channel cannot move now, or nothing.
func channelObstacle(c *channeldb.OpenChannel, height uint32, isMarked bool) (string, error) {
	status := c.ChanStatus()
	if isMarked {
		status &^= fence
	}
	switch reason := typeObstacle(c.ChanType); {
	case status != channeldb.ChanStatusDefault:
		return fmt.Sprintf(hasStatus, status), nil
	case reason != "":
		return reason, nil
	case c.IsPending || c.RemoteNextRevocation == nil || c.IsZeroConf() && !c.ZeroConfConfirmed():
		return isOpening, nil
	case len(c.LocalCommitment.Htlcs)+len(c.RemoteCommitment.Htlcs) > 0:
		return hasHtlcs, nil
	}
	if thaw, err := c.AbsoluteThawHeight(); err != nil || thaw > height {
		return fmt.Sprintf(isFrozen, thaw), err
	}
	if shutdown, err := c.ShutdownInfo(); shutdown.IsSome() || err != nil && !errors.Is(err, channeldb.ErrNoShutdownInfo) {
		return isClosing, err
	}
	if isQuiet, err := isQuiet(c); !isQuiet {
		return "an update is under way; run LND until the peer has answered, and stop it again", err
	}
	return "", nil
}

// Whether both sides have one commitment each, with the same updates in both.
func isQuiet(c *channeldb.OpenChannel) (bool, error) {
	if _, err := c.RemoteCommitChainTip(); !errors.Is(err, channeldb.ErrNoPendingCommit) {
		return false, err
	}
	if theirs, err := c.UnsignedAckedUpdates(); err != nil || len(theirs) > 0 {
		return false, err
	}
	if ours, err := c.RemoteUnsignedLocalUpdates(); err != nil || len(ours) > 0 {
		return false, err
	}
	local, remote := &c.LocalCommitment, &c.RemoteCommitment
	return local.LocalHtlcIndex == remote.LocalHtlcIndex && local.RemoteHtlcIndex == remote.RemoteHtlcIndex &&
		local.FeePerKw == remote.FeePerKw, nil
}

// A close is pending until its last sweep or penalty has confirmed. Circuits and accepted invoices are
// not looked at: those that matter have an HTLC on a channel, and nothing would remove the others.
func (n *node) otherObstacles() (found []*pb.Obstacle, err error) {
	closes, closesErr := n.db.ChannelStateDB().FetchClosedChannels(true)
	for _, it := range closes {
		found = append(found, obstacle("channel", it.ChanPoint, isClosing))
	}
	coins, coinsErr := n.wallet.coins()
	for _, it := range coins {
		found = append(found, obstacle("coin", it.OutPoint, isInWallet))
	}
	payments, paymentsErr := n.payments.FetchInFlightPayments(ctx)
	for _, it := range payments {
		if len(it.InFlightHTLCs()) > 0 {
			found = append(found, obstacle("payment", it.Info.PaymentIdentifier, isInFlight))
		}
	}
	// The digest must not rest on a backend's order.
	slices.SortFunc(found, func(a, b *pb.Obstacle) int { return cmp.Compare(a.Subject, b.Subject) })
	return found, errors.Join(closesErr, coinsErr, paymentsErr)
}
