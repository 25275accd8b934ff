package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lightningnetwork/lnd/lnrpc"
	"github.com/lightningnetwork/lnd/lnwire"

	"picket/tools/lnd-export/pb"
)

const (
	// A close by agreement with two taproot outputs.
	closeWeight = 772
	// Picket's.
	leastExpiryDelta = 40
)

// The odd bit of each of LND's features that Picket has too.
var picketFeatures = []lnwire.FeatureBit{
	lnwire.DataLossProtectOptional, lnwire.UpfrontShutdownScriptOptional, lnwire.GossipQueriesOptional,
	lnwire.TLVOnionPayloadOptional, lnwire.StaticRemoteKeyOptional, lnwire.PaymentAddrOptional, lnwire.MPPOptional,
	lnwire.WumboChannelsOptional, lnwire.AnchorsZeroFeeHtlcTxOptional, lnwire.ShutdownAnySegwitOptional,
	lnwire.ExplicitChannelTypeOptional, lnwire.ScidAliasOptional, lnwire.RouteBlindingOptional, lnwire.OnionMessagesOptional,
	lnwire.ZeroConfOptional,
}

// The census, for the operator.
func (a answers) report(census *pb.Census) string {
	var text strings.Builder
	section := func(title string, lines []string) {
		if len(lines) > 0 {
			fmt.Fprintf(&text, "\n%s\n  %s\n", title, strings.Join(lines, "\n  "))
		}
	}
	closing := slices.DeleteFunc(slices.Clone(a.open.Channels), func(c *lnrpc.Channel) bool { return mustClose(c) == "" })
	fmt.Fprintf(&text, "Node %s, LND %s, block %d\nOf %d open channels, %d can move and %d must close first.\n",
		a.info.IdentityPubkey, a.info.Version, a.info.BlockHeight, len(a.open.Channels), len(a.open.Channels)-len(closing), len(closing))
	if len(closing) > 0 {
		section("What closing them costs:", a.costs(closing))
	}
	section("What changes for peers and payers:", a.changes())
	var obstacles []string
	for _, it := range census.Obstacles {
		obstacles = append(obstacles, it.Subject+": "+it.Reason)
	}
	section("What stands in the way:", obstacles)
	if len(obstacles) == 0 {
		text.WriteString("\nNothing stands in the way.\n")
	}
	return text.String()
}

func (a answers) costs(closing []*lnrpc.Channel) []string {
	var ours, theirs, funded int64
	ids := map[uint64]bool{}
	for _, c := range closing {
		ours, theirs, ids[c.ChanId] = ours+c.LocalBalance, theirs+c.RemoteBalance, true
		if c.Initiator {
			funded++
		}
	}
	var earnedMsat, lostMsat uint64
	for _, forward := range a.forwards.ForwardingEvents {
		earnedMsat += forward.FeeMsat
		if ids[forward.ChanIdIn] || ids[forward.ChanIdOut] {
			lostMsat += forward.FeeMsat
		}
	}
	return []string{
		fmt.Sprintf("About %d sat in fees at %.1f sat/vB, for the %d that we funded, if their peers agree to close.",
			funded*closeWeight*a.feerate.SatPerKw/1000, float64(a.feerate.SatPerKw)/250, funded),
		fmt.Sprintf("%d sat return to the wallet, and %d sat of inbound liquidity are lost.", ours, theirs),
		fmt.Sprintf("They helped to earn %d of %d sat, in the first %d forwards of the last 30 days.",
			lostMsat/1000, earnedMsat/1000, len(a.forwards.ForwardingEvents)),
	}
}

func (a answers) changes() (lines []string) {
	var lost []string
	for _, bit := range slices.Sorted(maps.Keys(a.info.Features)) {
		if !slices.Contains(picketFeatures, lnwire.FeatureBit(bit|1)) {
			lost = append(lost, fmt.Sprintf("%s (%d)", a.info.Features[bit].Name, bit))
		}
	}
	if len(lost) > 0 {
		lines = append(lines, "Features that Picket lacks: "+strings.Join(lost, ", "))
	}
	count := func(what string, number int) {
		if number > 0 {
			lines = append(lines, fmt.Sprint(what, ": ", number))
		}
	}
	var short, surcharged, promised, onions int
	for _, edge := range a.own.Channels {
		policy := edge.Node1Policy
		if edge.Node2Pub == a.info.IdentityPubkey {
			policy = edge.Node2Policy
		}
		if policy != nil && policy.TimeLockDelta < leastExpiryDelta {
			short++
		}
		if policy.GetInboundFeeBaseMsat() > 0 || policy.GetInboundFeeRateMilliMsat() > 0 {
			surcharged++
		}
	}
	for _, c := range a.open.Channels {
		if c.CloseAddress != "" {
			promised++
		}
	}
	for _, uri := range a.info.Uris {
		onions += strings.Count(uri, ".onion:")
	}
	count(fmt.Sprint("Announced channels whose expiry delta will be raised to ", leastExpiryDelta), short)
	count("Announced channels with an inbound fee above zero, which Picket does not charge", surcharged)
	count("Channels that can be closed only to a promised address, whose key you must keep", promised)
	count("Onion addresses that end with LND, unless Tor itself serves them", onions)
	count(fmt.Sprintf("Open invoices, which can no longer be paid (counted up to %d)", mostInvoices), len(a.invoices.Invoices))
	return append(lines, "Picket cannot know the payments that LND has deleted, and would pay their invoices again if asked.")
}
