package main

import (
	"bytes"
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/clock"
	graphdb "github.com/lightningnetwork/lnd/graph/db"
	"github.com/lightningnetwork/lnd/invoices"
	"github.com/lightningnetwork/lnd/keychain"
	"github.com/lightningnetwork/lnd/kvdb"
	paymentsdb "github.com/lightningnetwork/lnd/payments/db"
	"github.com/lightningnetwork/lnd/sqldb"
	"golang.org/x/sync/errgroup"
)

const (
	lndMinor = 21
	// How many channels are read at once.
	workers = 16
)

// An LND node's databases.
type node struct {
	network *chaincfg.Params
	backend string
	key     *btcec.PrivateKey

	wallet   *wallet
	db       *channeldb.DB
	graph    graphdb.Store
	payments paymentsdb.DB
	invoices invoices.InvoiceDB
	// The channel database again, for the mark and the stamp's probe alone.
	writable kvdb.Backend

	opened []io.Closer
}

func openNode(o *options, writes bool) (*node, error) {
	n := &node{network: o.network, backend: o.DB.Backend}
	err := n.openChannels(o, writes)
	if err == nil {
		err = n.openWallet(o)
	}
	if err == nil {
		err = n.openStores(o)
	}
	if err != nil {
		return nil, errors.Join(err, n.close())
	}
	return n, nil
}

func (n *node) close() (err error) {
	for _, opened := range n.opened {
		err = errors.Join(err, opened.Close())
	}
	return err
}

func (n *node) id() []byte { return n.key.PubKey().SerializeCompressed() }

func requireSchema(what string, found, known int) error {
	if found != known {
		return fmt.Errorf("%s is at version %d, and this program reads only %d, which LND 0.%d leaves", what, found, known, lndMinor)
	}
	return nil
}

func (n *node) openChannels(o *options, writes bool) error {
	backend, err := openBackend(o.DB, o.channelsPlace(), writes)
	if err != nil {
		return err
	}
	n.opened = append(n.opened, backend)
	if writes {
		n.writable = backend
	}
	// This option also skips the tombstone.
	if n.db, err = channeldb.CreateWithBackend(readOnly{backend}, channeldb.OptionNoMigration(true)); err != nil {
		return err
	}
	meta, err := n.db.FetchMeta()
	if err != nil {
		return missing(err)
	}
	if _, err := n.currentMark(); err != nil {
		return err
	}
	return requireSchema("LND's channel database", int(meta.DbVersionNumber), int(channeldb.LatestDBVersion()))
}

func (n *node) openWallet(o *options) error {
	backend, err := openBackend(o.DB, o.walletPlace(), false)
	if err != nil {
		return err
	}
	n.opened = append(n.opened, backend)
	if n.wallet, err = unlockWallet(readOnly{backend}, o); err != nil {
		return err
	}
	keys, err := n.wallet.secrets(keychain.KeyLocator{Family: keychain.KeyFamilyNodeKey})
	if err == nil {
		n.key = keys[0]
	}
	return err
}

func (n *node) openStores(o *options) error {
	if o.DB.UseNativeSQL {
		return n.openSQLStores(o)
	}
	return n.openKeyValueStores()
}

func (n *node) openKeyValueStores() error {
	isNative, err := n.db.GetInvoiceBucketTombstone()
	if err != nil {
		return err
	}
	if isNative {
		return errors.New("this LND keeps its graph and payments in SQL tables; give --db.use-native-sql")
	}
	n.invoices = n.db
	if n.graph, err = graphdb.NewKVStore(n.db, func(o *graphdb.StoreOptions) { o.NoMigration = true }); err != nil {
		return err
	}
	n.payments, err = paymentsdb.NewKVStore(n.db, paymentsdb.WithNoMigration(true))
	return err
}

func (n *node) openSQLStores(o *options) error {
	base, limits, err := openNativeSQL(o)
	if err != nil {
		return err
	}
	n.opened = append(n.opened, base.DB)
	version, err := base.GetDatabaseVersion(ctx)
	if err != nil {
		return missing(err)
	}
	migrations := sqldb.GetMigrations()
	if err := requireSchema("LND's SQL database", int(version), migrations[len(migrations)-1].Version); err != nil {
		return err
	}
	n.invoices = invoices.NewSQLStore(executor[invoices.SQLInvoiceQueries](base), clock.NewDefaultClock())
	graph := &graphdb.SQLStoreConfig{ChainHash: *n.network.GenesisHash, QueryCfg: limits}
	if n.graph, err = graphdb.NewSQLStore(graph, executor[graphdb.SQLQueries](base)); err != nil {
		return err
	}
	n.payments, err = paymentsdb.NewSQLStore(&paymentsdb.SQLStoreConfig{QueryCfg: limits}, executor[paymentsdb.SQLQueries](base))
	return err
}

func executor[Queries any](base *sqldb.BaseDB) *sqldb.TransactionExecutor[Queries] {
	return sqldb.NewTransactionExecutor(base, func(tx *sql.Tx) Queries { return any(base.WithTx(tx)).(Queries) })
}

// Every channel whose funding is unspent as far as LND knows, in the export's order.
func (n *node) channels() ([]*channeldb.OpenChannel, error) {
	channels, err := n.db.ChannelStateDB().FetchAllChannels()
	for _, c := range channels {
		if c.ChainHash != *n.network.GenesisHash {
			return nil, fmt.Errorf("channel %v is not on %s", c.FundingOutpoint, n.network.Name)
		}
	}
	slices.SortFunc(channels, func(a, b *channeldb.OpenChannel) int {
		first, second := a.FundingOutpoint, b.FundingOutpoint
		return cmp.Or(bytes.Compare(first.Hash[:], second.Hash[:]), cmp.Compare(first.Index, second.Index))
	})
	return channels, err
}

// Works on the channels side by side, and begins no more after an error.
func forEach(channels []*channeldb.OpenChannel, work func(int, *channeldb.OpenChannel) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i, c := range channels {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := work(i, c); err != nil {
				return fmt.Errorf("channel %v: %w", c.FundingOutpoint, err)
			}
			return nil
		})
	}
	return group.Wait()
}
