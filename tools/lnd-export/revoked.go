package main

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/input"
	"github.com/lightningnetwork/lnd/lntypes"
	"github.com/lightningnetwork/lnd/lnwallet"
	"github.com/lightningnetwork/lnd/lnwire"

	"picket/tools/lnd-export/pb"
)

const (
	commitmentsPerRecord = 4096
	// Keeps a record below 4 MiB, however full its commitments are.
	outputsPerRecord = 50_000
)

// LND's revocation log. It gives an entry in one of two forms, of which the second is the older.
type revocationLog func(number uint64) (*channeldb.RevocationLog, *channeldb.ChannelCommitment, error)

// What an HTLC's script holds.
type htlc struct {
	incoming bool
	hash     [32]byte
	expiry   uint32
}

type htlcOutput struct {
	htlc
	amountSat uint64
}

// Reads one record's worth of commitments, and merges each HTLC's run of them into a row.
func readRevoked(c *channeldb.OpenChannel, first uint64, log revocationLog) (record *pb.Revoked, err error) {
	record = &pb.Revoked{Terms: terms(c), First: first}
	latest, total := map[htlc]int{}, 0
	number, end := first, min(c.RemoteCommitment.CommitHeight, first+commitmentsPerRecord)
	for ; number < end && total < outputsPerRecord; number++ {
		commitment, outputs, err := readCommitment(c, number, log)
		if err != nil {
			return nil, fmt.Errorf("revoked commitment %d: %w", number, err)
		}
		for _, output := range outputs {
			row, seen := latest[output.htlc]
			if !seen || record.Rows[row].Last+1 < number {
				row, latest[output.htlc] = len(record.Rows), len(record.Rows)
				record.Rows = append(record.Rows, &pb.RetiredHtlc{
					Incoming: output.incoming, Hash160: input.Ripemd160H(output.hash[:]), Expiry: output.expiry, First: number,
				})
			}
			record.Rows[row].Last = number
			commitment.Htlcs = append(commitment.Htlcs, &pb.HtlcOutput{Row: uint32(row), AmountSat: output.amountSat})
		}
		total += len(outputs)
		record.Commitments = append(record.Commitments, commitment)
	}
	record.Roots, err = peerRoots(c, number)
	return record, err
}

func amounts(ours, theirs lnwire.MilliSatoshi) *pb.Amounts {
	return &pb.Amounts{OursSat: uint64(ours.ToSatoshis()), TheirsSat: uint64(theirs.ToSatoshis())}
}

func readCommitment(c *channeldb.OpenChannel, number uint64, log revocationLog) (*pb.RevokedCommitment, []htlcOutput, error) {
	entry, whole, err := log(number)
	if err != nil {
		return nil, nil, err
	}
	var outputs []htlcOutput
	if entry == nil {
		for _, it := range whole.Htlcs {
			if isDust := it.OutputIndex < 0; !isDust {
				outputs = append(outputs, htlcOutput{htlc{it.Incoming, it.RHash, it.RefundTimeout}, uint64(it.Amt.ToSatoshis())})
			}
		}
		txid := whole.CommitTx.TxHash()
		return &pb.RevokedCommitment{Txid: txid[:], Amounts: amounts(whole.LocalBalance, whole.RemoteBalance)}, outputs, nil
	}
	for _, it := range entry.HTLCEntries {
		outputs = append(outputs, htlcOutput{htlc{it.Incoming.Val, it.RHash.Val, it.RefundTimeout.Val}, uint64(it.Amt.Val.Int())})
	}
	commitment := &pb.RevokedCommitment{Txid: entry.CommitTxHash.Val[:]}
	if ours, theirs := entry.OurBalance.ValOpt(), entry.TheirBalance.ValOpt(); ours.IsSome() && theirs.IsSome() {
		commitment.Amounts = amounts(ours.UnsafeFromSome().Int(), theirs.UnsafeFromSome().Int())
	} else {
		commitment.ScriptsHash, err = scriptsHash(c, number, outputs)
	}
	return commitment, outputs, err
}

func scriptsHash(c *channeldb.OpenChannel, number uint64, outputs []htlcOutput) ([]byte, error) {
	secret, err := c.RevocationStore.LookUp(number)
	if err != nil {
		return nil, err
	}
	point := input.ComputeCommitmentPoint(secret[:])
	keys := lnwallet.DeriveCommitmentKeys(point, lntypes.Remote, c.ChanType, &c.LocalChanCfg, &c.RemoteChanCfg)
	digest := sha256.New()
	add := func(witnessScript []byte, buildErr error) {
		script, hashErr := input.WitnessScriptHash(witnessScript)
		err = errors.Join(err, buildErr, hashErr)
		digest.Write(script)
	}
	add(input.CommitScriptToSelf(uint32(c.RemoteChanCfg.CsvDelay), keys.ToLocalKey, keys.RevocationKey))
	add(input.CommitScriptToRemoteConfirmed(keys.ToRemoteKey))
	const hasAnchors = true
	for _, it := range outputs {
		if it.incoming {
			add(input.SenderHTLCScript(keys.RemoteHtlcKey, keys.LocalHtlcKey, keys.RevocationKey, it.hash[:], hasAnchors))
		} else {
			add(input.ReceiverHTLCScript(it.expiry, keys.LocalHtlcKey, keys.RemoteHtlcKey, keys.RevocationKey, it.hash[:], hasAnchors))
		}
	}
	return digest.Sum(nil), err
}
