package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chaincfg"
	"github.com/lightningnetwork/lnd/invoices"
	"github.com/lightningnetwork/lnd/lnrpc"
)

// The older a stamp is, the more copies of the database may hold it.
const stampLife = time.Hour

// The stamp is an invoice whose preimage is the census's token. Nobody is given it to pay.
func runStamp(o *options, out io.Writer) error {
	census, err := readCensus(o.Census)
	if err != nil {
		return err
	}
	connection, err := connect(o, "invoice.macaroon")
	if err != nil {
		return err
	}
	defer connection.Close()
	// LND may be set to delete an invoice as it expires.
	invoice := &lnrpc.Invoice{Memo: "Moving to Picket", RPreimage: census.Token, Value: 1, Expiry: int64(stampLife.Seconds())}
	_, err = lnrpc.NewLightningClient(connection).AddInvoice(ctx, invoice)
	if err != nil && strings.Contains(err.Error(), invoices.ErrDuplicateInvoice.Error()) {
		return errors.New("LND has this census's stamp already; for a fresh stamp, take a new census")
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintln(out, "Stamped. Stop LND now, and run `picket import prove` within an hour.")
	return err
}

func (n *node) requireStamp(token []byte, isMarked bool) error {
	const again = "start LND, run `census` and `stamp`, and stop it again"
	invoice, err := n.invoices.LookupInvoice(ctx, invoices.InvoiceRefByHash(sha256.Sum256(token)))
	if errors.Is(err, invoices.ErrInvoiceNotFound) || errors.Is(err, invoices.ErrNoInvoicesCreated) {
		return errors.New("this database lacks the census's stamp. If it is a copy, never start LND on it. If it is the live one, " + again)
	} else if err != nil {
		return err
	}
	// A marked LND can take no new stamp, and on regtest a recorded database may be imported at any time.
	if !isMarked && n.network != &chaincfg.RegressionNetParams && time.Since(invoice.CreationDate) > stampLife {
		return errors.New("the census's stamp is over an hour old; if this is the live database, " + again)
	}
	return nil
}
