package main

import (
	"bytes"
	"encoding/hex"
	"errors"
	"log"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire"
	"github.com/lightningnetwork/lnd/channeldb"
	graphdb "github.com/lightningnetwork/lnd/graph/db"
	"github.com/lightningnetwork/lnd/input"
	"github.com/lightningnetwork/lnd/keychain"
	"github.com/lightningnetwork/lnd/lnwallet"
	"github.com/lightningnetwork/lnd/lnwire"
	"github.com/lightningnetwork/lnd/netann"
)

func point(key *btcec.PublicKey) string { return hex.EncodeToString(key.SerializeCompressed()) }

func message(value lnwire.Message) string {
	var buffer bytes.Buffer
	check(value.Encode(&buffer, 0))
	return hex.EncodeToString(buffer.Bytes())
}

func obstacle(c *channeldb.OpenChannel, marked bool) string {
	const needed = channeldb.SingleFunderTweaklessBit | channeldb.AnchorOutputsBit | channeldb.ZeroHtlcTxFeeBit
	const allowed = channeldb.NoFundingTxBit | channeldb.ScidAliasChanBit | channeldb.ScidAliasFeatureBit
	status := c.ChanStatus()
	if marked {
		status &^= fence
	}
	_, tip := c.RemoteCommitChainTip()
	switch {
	case c.ChanType&^allowed != needed:
		return "its type cannot move"
	case c.IsPending || status != channeldb.ChanStatusDefault || c.RemoteNextRevocation == nil:
		return "it is opening or closing"
	case len(c.LocalCommitment.Htlcs)+len(c.RemoteCommitment.Htlcs) > 0:
		return "it has pending HTLCs"
	case !errors.Is(tip, channeldb.ErrNoPendingCommit),
		len(must(c.UnsignedAckedUpdates()))+len(must(c.RemoteUnsignedLocalUpdates())) > 0:
		return "an update is under way"
	}
	return ""
}

// LND keeps the limits on HTLCs with the side that offers them, and Picket with the side that accepts.
func party(own, other *channeldb.ChannelConfig, script []byte) object {
	return object{
		"funding": point(own.MultiSigKey.PubKey), "revocation": point(own.RevocationBasePoint.PubKey),
		"payment": point(own.PaymentBasePoint.PubKey), "delayed": point(own.DelayBasePoint.PubKey),
		"htlc":       point(own.HtlcBasePoint.PubKey),
		"dust_limit": own.DustLimit, "reserve": own.ChanReserve, "delay": own.CsvDelay,
		"htlc_minimum": other.MinHTLC, "max_accepted_htlcs": other.MaxAcceptedHtlcs,
		"max_in_flight": other.MaxPendingAmount, "upfront_script": hex.EncodeToString(script),
	}
}

func exportChannel(c *channeldb.OpenChannel, secret func(keychain.KeyLocator) string, graph graphdb.Store) object {
	ours, local, remote := &c.LocalChanCfg, c.LocalCommitment, c.RemoteCommitment
	var seed bytes.Buffer
	check(c.RevocationProducer.Encode(&seed))

	roots := []string{}
	for bit := 47; bit >= 0; bit-- {
		if count := remote.CommitHeight; count>>bit&1 == 1 {
			roots = append(roots, hex.EncodeToString(must(c.RevocationStore.LookUp(count>>bit<<bit - 1))[:]))
		}
	}
	balance, peerBalance := local.LocalBalance, local.RemoteBalance
	if cost := lnwire.NewMSatFromSatoshis(local.CommitFee + 2*lnwallet.AnchorSize); c.IsInitiator {
		balance += cost
	} else {
		peerBalance += cost
	}
	began := time.Now()
	retired, revoked := revocationLog(c)
	log.Printf("read %d revoked states in %v", len(revoked), time.Since(began))
	reestablish := must(c.ChanSyncMsg())

	edge, first, second, err := graph.FetchChannelEdgesByOutpoint(ctx, lnwire.GossipVersion1, &c.FundingOutpoint)
	check(err)
	announcement := ""
	if edge.AuthProof != nil {
		signed, _, _, err := netann.CreateChanAnnouncement(edge, first, second)
		check(err)
		announcement = message(signed)
	}
	policy := first
	if bytes.Equal(edge.NodeKey1Bytes[:], c.IdentityPub.SerializeCompressed()) {
		policy = second
	}
	return object{
		"peer": point(c.IdentityPub), "funding": c.FundingOutpoint.String(), "capacity": c.Capacity,
		"scid": c.ShortChannelID.ToUint64(), "is_funder": c.IsInitiator, "balance": balance,
		"local":  party(ours, &c.RemoteChanCfg, c.LocalShutdownScript),
		"remote": party(&c.RemoteChanCfg, ours, c.RemoteShutdownScript),
		"secrets": object{
			"funding": secret(ours.MultiSigKey.KeyLocator), "revocation": secret(ours.RevocationBasePoint.KeyLocator),
			"payment": secret(ours.PaymentBasePoint.KeyLocator), "delayed": secret(ours.DelayBasePoint.KeyLocator),
			"htlc": secret(ours.HtlcBasePoint.KeyLocator),
		},
		"commitment_seed": hex.EncodeToString(seed.Bytes()),
		"local_number":    local.CommitHeight, "local_feerate": local.FeePerKw,
		"remote_number": remote.CommitHeight, "remote_feerate": remote.FeePerKw,
		"signature": hex.EncodeToString(local.CommitSig), "roots": roots,
		"point": point(c.RemoteCurrentRevocation), "next_point": point(c.RemoteNextRevocation),
		"next_outgoing": remote.LocalHtlcIndex, "next_incoming": local.RemoteHtlcIndex,
		"revoked_last": c.LastWasRevoke, "retired": retired,
		"announcement": announcement, "update": message(must(netann.ChannelUpdateFromEdge(edge, policy))),
		"evidence": object{
			"local_txid": local.CommitTx.TxID(), "remote_txid": remote.CommitTx.TxID(),
			"peer_balance": peerBalance, "revoked": revoked, "next": nextCommitment(c),
			"reestablish": []any{
				reestablish.NextLocalCommitHeight, reestablish.RemoteCommitTailHeight,
				hex.EncodeToString(reestablish.LastRemoteCommitSecret[:]),
			},
		},
	}
}

type htlc struct {
	Incoming bool   `json:"incoming"`
	Hash160  string `json:"hash160"`
	Expiry   uint32 `json:"expiry"`
}

type retiredHtlc struct {
	htlc
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Merges each HTLC's run of heights into one row. Twins share a row, and keep an output each.
func revocationLog(c *channeldb.OpenChannel) ([]retiredHtlc, []object) {
	rows, revoked, latest := []retiredHtlc{}, []object{}, map[htlc]int{}
	for height := range c.RemoteCommitment.CommitHeight {
		entry, _, err := c.FindPreviousState(height)
		check(err)
		if entry == nil || entry.OurBalance.IsNone() {
			log.Fatal("the trial reads only the newer revocation log, with amounts")
		}
		outputs := []object{}
		for _, old := range entry.HTLCEntries {
			key := htlc{old.Incoming.Val, hex.EncodeToString(input.Ripemd160H(old.RHash.Val[:])), old.RefundTimeout.Val}
			row, seen := latest[key]
			if !seen || rows[row].Last+1 < height {
				row, latest[key] = len(rows), len(rows)
				rows = append(rows, retiredHtlc{key, height, height})
			}
			rows[row].Last = height
			outputs = append(outputs, object{"row": row, "amount": old.Amt.Val.Int()})
		}
		revoked = append(revoked, object{
			"hash": hex.EncodeToString(entry.CommitTxHash.Val[:]), "outputs": outputs,
			"ours":   entry.OurBalance.ValOpt().UnsafeFromSome().Int().ToSatoshis(),
			"theirs": entry.TheirBalance.ValOpt().UnsafeFromSome().Int().ToSatoshis(),
		})
	}
	return rows, revoked
}

var errNoKey = errors.New("this signer has no key")

// LND builds a next commitment only on its way to signing it. This signer notes the id and fails,
// which is before LND stores anything.
type keylessSigner struct {
	input.Signer
	txid string
}

func (s *keylessSigner) SignOutputRaw(tx *wire.MsgTx, _ *input.SignDescriptor) (input.Signature, error) {
	s.txid = tx.TxID()
	return nil, errNoKey
}

func nextCommitment(c *channeldb.OpenChannel) object {
	signer, pool := &keylessSigner{}, lnwallet.NewSigPool(1, &keylessSigner{})
	check(pool.Start())
	defer pool.Stop()
	channel := must(lnwallet.NewLightningChannel(signer, c, pool))
	id := must(channel.AddHTLC(&lnwire.UpdateAddHTLC{Amount: 5_000_000, Expiry: 500}, nil))
	if _, err := channel.SignNextCommitment(ctx); !errors.Is(err, errNoKey) {
		log.Panicf("LND did not ask for a signature: %v", err)
	}
	return object{"txid": signer.txid, "htlc_id": id}
}
