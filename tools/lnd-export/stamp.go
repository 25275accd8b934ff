package main

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/chaincfg"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/invoices"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/lnrpc"

	"picket/tools/lnd-export/pb"
)

const (
	// The older a stamp is, the likelier that LND has gone on elsewhere.
	stampLife = time.Hour
	// The database's identity follows, and then the address of LND's API.
	stampMemo = "Moving to Picket from "
	stampAPI  = " at "
	probeMemo = "Checking for Picket"
	// The stamp must be among so many of the latest invoices.
	latestInvoices = 100
	stampAgain     = "start LND, run `census` and `stamp`, and stop it again"
)

var errNotRunning = errors.New("LND does not run on this database; give the --lnddir, --datadir and --db options that it runs with")

var errReplica = errors.New("this database follows the one that LND runs on, as a replica or a mirror does; give the --db options that LND runs with")

// The stamp is an invoice whose preimage is the census's token, and whose memo names the database that
// LND has open. Nobody is given it to pay.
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
	err = stamp(o, census.Token, func(memo string, preimage []byte) error {
		// LND may be set to delete an invoice as it expires.
		invoice := &lnrpc.Invoice{Memo: memo, RPreimage: preimage, Value: 1, Expiry: int64(stampLife.Seconds())}
		_, err := lnrpc.NewLightningClient(connection).AddInvoice(ctx, invoice)
		return err
	})
	if isDuplicate(err) {
		return errors.New("LND has this census's stamp already; for a fresh stamp, take a new census")
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintln(out, "Stamped. Stop LND now, and run `picket import prove` within an hour.")
	return err
}

// Has the running LND add an invoice.
type invoicer func(memo string, preimage []byte) error

func stamp(o *options, token []byte, add invoicer) error {
	if err := requireInUse(o, add); err != nil {
		return err
	}
	identity, err := identify(o)
	if err != nil {
		return err
	}
	return add(stampMemo+identity+stampAPI+o.RPCServer, token)
}

// LND holds bbolt's lock. On the other backends, an invoice that it adds must show, and LND must see that
// it was deleted here.
func requireInUse(o *options, add invoicer) error {
	n := &node{network: o.network}
	defer n.close()
	err := n.openChannels(o, o.DB.Backend != lncfg.BoltBackend)
	switch {
	case errors.Is(err, errInUse):
		return nil
	case err != nil:
		return err
	case o.DB.Backend == lncfg.BoltBackend:
		return errNotRunning
	}
	probe := make([]byte, sha256.Size)
	rand.Read(probe)
	if err := errors.Join(n.openStores(o), add(probeMemo, probe)); err != nil {
		return err
	}
	if err := n.deleteInvoice(o, probe); err != nil {
		return err
	}
	if err = add(probeMemo, probe); isDuplicate(err) {
		return errReplica
	}
	return err
}

func isDuplicate(err error) bool {
	return err != nil && strings.Contains(err.Error(), invoices.ErrDuplicateInvoice.Error())
}

func (n *node) deleteInvoice(o *options, preimage []byte) error {
	invoice, err := n.invoice(preimage, errNotRunning)
	store := n.invoices
	if err == nil && !o.DB.UseNativeSQL {
		store, err = channeldb.CreateWithBackend(n.writable, channeldb.OptionNoMigration(true))
	}
	if err != nil {
		return err
	}
	named := invoices.InvoiceDeleteRef{PayHash: sha256.Sum256(preimage), PayAddr: &invoice.Terms.PaymentAddr, AddIndex: invoice.AddIndex}
	return store.DeleteInvoice(ctx, []invoices.InvoiceDeleteRef{named})
}

func (n *node) invoice(preimage []byte, ifAbsent error) (invoices.Invoice, error) {
	invoice, err := n.invoices.LookupInvoice(ctx, invoices.InvoiceRefByHash(sha256.Sum256(preimage)))
	if errors.Is(err, invoices.ErrInvoiceNotFound) || errors.Is(err, invoices.ErrNoInvoicesCreated) {
		err = ifAbsent
	}
	return invoice, err
}

func (n *node) requireStamp(token []byte, isMarked bool) error {
	invoice, err := n.invoice(token, errors.New("this database lacks the census's stamp. If it is a copy, never start LND on it. If it is the live one, "+stampAgain))
	if err != nil {
		return err
	}
	// A marked LND can take no new stamp, and on regtest a recorded database may be imported at any time.
	if !isMarked && n.network != &chaincfg.RegressionNetParams && time.Since(invoice.CreationDate) > stampLife {
		return errors.New("the census's stamp is over an hour old; if this is the live database, " + stampAgain)
	}
	return nil
}

// A mark on a copy would leave LND free to start beside Picket, and an undo on one would leave neither.
// The operator's word serves only where no new stamp can: once the database is marked, or to undo.
func (n *node) requireOriginal(o *options, leadsToMark bool) error {
	mark, err := n.currentMark()
	if err != nil {
		return err
	}
	needsStamp := leadsToMark && mark.Stage == pb.Stage_STAGE_UNMARKED
	if o.OnlyDatabase && (!needsStamp || n.network == &chaincfg.RegressionNetParams) {
		return nil
	}
	identity, err := identify(o)
	if err != nil {
		return err
	}
	latest, err := n.invoices.QueryInvoices(ctx, invoices.InvoiceQuery{Reversed: true, NumMaxInvoices: latestInvoices})
	if err != nil {
		return err
	}
	for _, invoice := range slices.Backward(latest.Invoices) {
		rest, isStamp := strings.CutPrefix(string(invoice.Memo), stampMemo)
		if stamped, api, hasAPI := strings.Cut(rest, stampAPI); stamped == identity && isStamp {
			if hasAPI && leadsToMark {
				return requireSilent(api)
			}
			return nil
		} else if isStamp {
			break
		}
	}
	remedy := "repeat this with --only-database"
	if needsStamp {
		remedy = stampAgain
	}
	return errors.New("this is not the database that LND ran on when it was last stamped, or its machine or server has restarted since. " +
		"If it is a copy, never start LND on it, and give the live one. If it is the only one that LND can be started on, " + remedy)
}
