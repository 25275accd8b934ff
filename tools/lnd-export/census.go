package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/btcsuite/btcd/btcutil"
	"github.com/btcsuite/btcd/chaincfg"
	"github.com/btcsuite/btcd/txscript"
	"github.com/btcsuite/btcd/wire"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/input"
	"github.com/lightningnetwork/lnd/lnrpc"
	"github.com/lightningnetwork/lnd/lnrpc/walletrpc"
	"github.com/lightningnetwork/lnd/lnwallet"
	"github.com/lightningnetwork/lnd/lnwire"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

const (
	censusLine = "picket census 1\n"
	// The census is also taken while the node forwards nothing, so it reads no list to its end.
	mostForwards, mostInvoices, latestPayments = 50_000, 1_000, 1_000
	leastConfirmations                         = 6
	closeTargetBlocks                          = 6
	// Builds of LND's main branch have this number, and the next release's database.
	unreleasedPatch = 99
)

// What LND's API said. Every call needs only the right to read.
type answers struct {
	info     *lnrpc.GetInfoResponse
	open     *lnrpc.ListChannelsResponse
	pending  *lnrpc.PendingChannelsResponse
	wallet   *lnrpc.WalletBalanceResponse
	own      *lnrpc.NodeInfo
	invoices *lnrpc.ListInvoiceResponse
	payments *lnrpc.ListPaymentsResponse
	forwards *lnrpc.ForwardingHistoryResponse
	feerate  *walletrpc.EstimateFeeResponse
}

func ask(connection grpc.ClientConnInterface) (a answers, err error) {
	lnd := lnrpc.NewLightningClient(connection)
	if a.info, err = lnd.GetInfo(ctx, &lnrpc.GetInfoRequest{}); err != nil {
		return a, err
	}
	if err = requireRelease(a.info.Version); err != nil {
		return a, err
	}
	var errs [8]error
	a.open, errs[0] = lnd.ListChannels(ctx, &lnrpc.ListChannelsRequest{})
	a.pending, errs[1] = lnd.PendingChannels(ctx, &lnrpc.PendingChannelsRequest{})
	a.wallet, errs[2] = lnd.WalletBalance(ctx, &lnrpc.WalletBalanceRequest{Account: lnwallet.DefaultAccountName})
	a.own, errs[3] = lnd.GetNodeInfo(ctx, &lnrpc.NodeInfoRequest{PubKey: a.info.IdentityPubkey, IncludeChannels: true})
	a.invoices, errs[4] = lnd.ListInvoices(ctx, &lnrpc.ListInvoiceRequest{PendingOnly: true, NumMaxInvoices: mostInvoices})
	a.payments, errs[5] = lnd.ListPayments(ctx, &lnrpc.ListPaymentsRequest{IncludeIncomplete: true, Reversed: true, MaxPayments: latestPayments})
	a.forwards, errs[6] = lnd.ForwardingHistory(ctx, &lnrpc.ForwardingHistoryRequest{
		StartTime: uint64(time.Now().AddDate(0, 0, -30).Unix()), NumMaxEvents: mostForwards,
	})
	a.feerate, errs[7] = walletrpc.NewWalletKitClient(connection).EstimateFee(ctx, &walletrpc.EstimateFeeRequest{ConfTarget: closeTargetBlocks})
	return a, errors.Join(errs[:]...)
}

// Another release gets no census, which would have its operator close channels for a move that cannot follow.
func requireRelease(version string) error {
	var major, minor, patch int
	_, err := fmt.Sscanf(version, "%d.%d.%d", &major, &minor, &patch)
	advice := "Do not downgrade it, since an older LND may not open its database"
	switch {
	case err != nil || major > 0:
	case minor == lndMinor && patch != unreleasedPatch:
		return nil
	case minor < lndMinor:
		advice = fmt.Sprintf("Upgrade it to 0.%d, and no further", lndMinor)
	}
	return fmt.Errorf("LND %q cannot move to Picket, which reads only the databases of the releases 0.%d. "+
		"Leave it running, and close no channel for the move. %s", version, lndMinor, advice)
}

func runCensus(o *options, out io.Writer) error {
	connection, err := connect(o, "readonly.macaroon")
	if err != nil {
		return err
	}
	defer connection.Close()
	a, err := ask(connection)
	if err != nil {
		return err
	}
	census, err := a.census(o.network)
	if err != nil {
		return err
	}
	if _, err := io.WriteString(out, a.report(census)); err != nil || o.Census == "" {
		return err
	}
	return writeCensus(o.Census, census)
}

func writeCensus(path string, census *pb.Census) error {
	if _, err := readCensus(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w, so it is not replaced", err)
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte(censusLine), census)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func readCensus(path string) (*pb.Census, error) {
	if path == "" {
		return nil, errors.New("give the census's file with --census")
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	census := &pb.Census{}
	if encoded, ok := bytes.CutPrefix(file, []byte(censusLine)); !ok || proto.Unmarshal(encoded, census) != nil || len(census.Token) == 0 {
		return nil, fmt.Errorf("%s is no census", path)
	}
	return census, nil
}

func (a answers) census(network *chaincfg.Params) (*pb.Census, error) {
	id, err := hex.DecodeString(a.info.IdentityPubkey)
	if err != nil {
		return nil, err
	}
	census := &pb.Census{
		GenesisHash: network.GenesisHash[:], NodeId: id, LndVersion: a.info.Version, TakenUnixS: uint64(time.Now().Unix()),
		BlockHeight: a.info.BlockHeight, Token: make([]byte, 32), Obstacles: a.obstacles(),
	}
	rand.Read(census.Token)
	for _, c := range a.open.Channels {
		channel, err := censusChannel(c, network)
		if err != nil {
			return nil, fmt.Errorf("channel %s: %w", c.ChannelPoint, err)
		}
		census.Channels = append(census.Channels, channel)
	}
	return census, nil
}

func realScid(c *lnrpc.Channel) uint64 {
	if c.ZeroConf {
		return c.ZeroConfConfirmedScid
	}
	return c.ChanId
}

// It shares nothing with `terms`, since Picket checks the one by the other.
func censusChannel(c *lnrpc.Channel, network *chaincfg.Params) (*pb.CensusChannel, error) {
	funding, fundingErr := wire.NewOutPointFromString(c.ChannelPoint)
	peer, peerErr := hex.DecodeString(c.RemotePubkey)
	if err := errors.Join(fundingErr, peerErr); err != nil {
		return nil, err
	}
	side := func(own, offerer *lnrpc.ChannelConstraints) *pb.Party {
		return &pb.Party{
			DustLimitSat: own.GetDustLimitSat(), ReserveSat: own.GetChanReserveSat(), Delay: own.GetCsvDelay(),
			HtlcMinimumMsat: offerer.GetMinHtlcMsat(), MaxAcceptedHtlcs: offerer.GetMaxAcceptedHtlcs(),
			MaxInFlightMsat: offerer.GetMaxPendingAmtMsat(),
		}
	}
	channel := &pb.CensusChannel{
		Terms: &pb.Terms{
			Funding: outpoint(*funding), Peer: peer, CapacitySat: uint64(c.Capacity), IsFunder: c.Initiator, Public: !c.Private,
			Local: side(c.LocalConstraints, c.RemoteConstraints), Remote: side(c.RemoteConstraints, c.LocalConstraints),
		},
		Scid: realScid(c), LocalNumber: c.NumUpdates, BalanceSat: uint64(c.LocalBalance),
	}
	// The API's own `commit_fee` includes what was rounded off.
	if c.Initiator {
		channel.BalanceSat += uint64(c.FeePerKw*input.AnchorCommitWeight/1000) + uint64(2*lnwallet.AnchorSize)
	}
	if c.CloseAddress == "" {
		return channel, nil
	}
	address, err := btcutil.DecodeAddress(c.CloseAddress, network)
	if err == nil {
		channel.Terms.Local.UpfrontScript, err = txscript.PayToAddrScript(address)
	}
	return channel, err
}

// Why the channel can never move, or nothing.
func mustClose(c *lnrpc.Channel) string {
	switch c.CommitmentType {
	case lnrpc.CommitmentType_ANCHORS:
		return ""
	case lnrpc.CommitmentType_LEGACY, lnrpc.CommitmentType_STATIC_REMOTE_KEY:
		return hasNoAnchors
	case lnrpc.CommitmentType_SCRIPT_ENFORCED_LEASE:
		return isLeased
	case lnrpc.CommitmentType_SIMPLE_TAPROOT, lnrpc.CommitmentType_SIMPLE_TAPROOT_FINAL, lnrpc.CommitmentType_SIMPLE_TAPROOT_OVERLAY:
		return isTaproot
	}
	return isUnknownType
}

// Why it cannot move yet, or nothing.
func mustWait(c *lnrpc.Channel, height uint32) string {
	thaw, mined := c.ThawHeight, lnwire.NewShortChanIDFromInt(realScid(c)).BlockHeight
	if thaw > 0 && thaw < channeldb.AbsoluteThawHeightThreshold {
		thaw += mined
	}
	switch {
	case mined == 0 || mined+leastConfirmations > height+1:
		return isOpening
	case thaw > height:
		return fmt.Sprintf(isFrozen, thaw)
	case len(c.PendingHtlcs) > 0 && !c.Active:
		return "it has pending HTLCs, and its peer is away; wait for the peer, or close it"
	case len(c.PendingHtlcs) > 0:
		return hasHtlcs
	}
	return ""
}

func (a answers) obstacles() (found []*pb.Obstacle) {
	add := func(kind string, name any, reason string) { found = append(found, obstacle(kind, name, reason)) }
	for _, c := range a.open.Channels {
		if reason := cmp.Or(mustClose(c), mustWait(c, a.info.BlockHeight)); reason != "" {
			add("channel", c.ChannelPoint, reason)
		}
	}
	for _, it := range a.pending.PendingOpenChannels {
		add("channel", it.Channel.GetChannelPoint(), isOpening)
	}
	for _, it := range a.pending.WaitingCloseChannels {
		add("channel", it.Channel.GetChannelPoint(), fmt.Sprintf(hasStatus, it.Channel.GetChanStatusFlags()))
	}
	for _, it := range a.pending.PendingForceClosingChannels {
		add("channel", it.Channel.GetChannelPoint(), isClosing)
	}
	for _, it := range a.payments.Payments {
		if it.Status == lnrpc.Payment_IN_FLIGHT {
			add("payment", it.PaymentHash, isInFlight)
		}
	}
	if total := a.wallet.TotalBalance + a.wallet.LockedBalance; total > 0 {
		add("balance of", fmt.Sprint(total, " sat"), isInWallet)
	}
	return found
}
