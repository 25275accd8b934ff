package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chaincfg/chainhash"
	"github.com/btcsuite/btcd/wire"
	"github.com/lightningnetwork/lnd/channeldb"
	paymentsdb "github.com/lightningnetwork/lnd/payments/db"

	"picket/tools/lnd-export/pb"
)

const (
	paymentsPerPage = 500
	// LND draws a payment's index before it stores the payment, so a lower one may appear a little later.
	indexLag = time.Minute
)

func writeHistory(n *node, request *pb.Request, out io.Writer) error {
	channels, err := n.movableChannels()
	if err != nil {
		return err
	}
	return n.export(out, request, &pb.Header{Kind: pb.Kind_KIND_HISTORY}, nil, func(e *export) error {
		return n.addHistory(e, request, channels, false)
	})
}

func (n *node) addHistory(e *export, request *pb.Request, channels []*channeldb.OpenChannel, isStopped bool) error {
	cursors := map[wire.OutPoint]uint64{}
	for _, cursor := range request.Cursors {
		txid, err := chainhash.NewHash(cursor.Funding.GetTxid())
		if err != nil {
			return fmt.Errorf("a cursor of the request: %w", err)
		}
		cursors[wire.OutPoint{Hash: *txid, Index: cursor.Funding.Index}] = cursor.Next
	}
	err := forEach(channels, func(_ int, c *channeldb.OpenChannel) error {
		next, count := cursors[c.FundingOutpoint], c.RemoteCommitment.CommitHeight
		if next > count {
			return fmt.Errorf("this database is an old copy: it has %d revoked commitments, and Picket has %d already", count, next)
		}
		for next < count {
			revoked, err := readRevoked(c, next, c.FindPreviousState)
			if err != nil {
				return err
			}
			if err := e.add(&pb.Record{Record: &pb.Record_Revoked{Revoked: revoked}}); err != nil {
				return err
			}
			next += uint64(len(revoked.Commitments))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return n.addPaid(e, paymentsdb.Query{IndexOffset: request.PaidIndex, MaxPayments: paymentsPerPage}, isStopped)
}

func (n *node) addPaid(e *export, query paymentsdb.Query, isStopped bool) error {
	query.IncludeIncomplete = true
	for {
		page, err := n.payments.QueryPayments(ctx, query)
		if err != nil || len(page.Payments) == 0 {
			return err
		}
		for _, payment := range page.Payments {
			// Picket goes on from the last index that it got, so none before that may succeed later.
			if !isStopped && (!payment.Terminated() || time.Since(payment.Info.CreationTime) < indexLag) {
				return nil
			}
			if settled, _ := payment.TerminalInfo(); settled != nil {
				if err := e.add(&pb.Record{Record: &pb.Record_Paid{Paid: paid(payment, settled)}}); err != nil {
					return err
				}
			}
		}
		query.IndexOffset = page.LastIndexOffset
	}
}

func paid(payment *paymentsdb.MPPayment, settled *paymentsdb.HTLCAttempt) *pb.Paid {
	amount, fee := payment.SentAmt()
	// An AMP payment's identifier is no hash.
	hash := settled.Settle.Preimage.Hash()
	record := &pb.Paid{
		Index:          payment.SequenceNum,
		Hash:           hash[:],
		Preimage:       settled.Settle.Preimage[:],
		AmountMsat:     uint64(amount),
		FeeMsat:        uint64(fee),
		CreatedUnixNs:  unixNs(payment.Info.CreationTime),
		SettledUnixNs:  unixNs(settled.Settle.SettleTime),
		PaymentRequest: strings.ToValidUTF8(string(payment.Info.PaymentRequest), ""),
	}
	if last := settled.Route.FinalHop(); last != nil {
		record.Destination = last.PubKeyBytes[:]
	}
	return record
}

// Early releases of LND kept no times.
func unixNs(at time.Time) uint64 {
	if at.IsZero() {
		return 0
	}
	return uint64(at.UnixNano())
}
