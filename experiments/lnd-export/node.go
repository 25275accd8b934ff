package main

import (
	"database/sql"
	"encoding/hex"
	"fmt"
	"log"

	"github.com/btcsuite/btcd/chaincfg"
	"github.com/lightningnetwork/lnd/channeldb"
	graphdb "github.com/lightningnetwork/lnd/graph/db"
	"github.com/lightningnetwork/lnd/keychain"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/lnwallet"
	"github.com/lightningnetwork/lnd/lnwallet/btcwallet"
	paymentsdb "github.com/lightningnetwork/lnd/payments/db"
	"github.com/lightningnetwork/lnd/sqldb"
)

var network = &chaincfg.RegressionNetParams

func openStores(backends *lncfg.DatabaseBackends) (graphdb.Store, paymentsdb.DB) {
	if backends.NativeSQLStore == nil {
		noMigration := func(options *graphdb.StoreOptions) { options.NoMigration = true }
		return must(graphdb.NewKVStore(backends.GraphDB, noMigration)),
			must(paymentsdb.NewKVStore(backends.ChanStateDB, paymentsdb.WithNoMigration(true)))
	}
	base, queries := backends.NativeSQLStore.GetBaseDB(), sqldb.DefaultSQLiteConfig()
	graph := sqldb.NewTransactionExecutor(base, func(tx *sql.Tx) graphdb.SQLQueries { return base.WithTx(tx) })
	payments := sqldb.NewTransactionExecutor(base, func(tx *sql.Tx) paymentsdb.SQLQueries { return base.WithTx(tx) })
	return must(graphdb.NewSQLStore(&graphdb.SQLStoreConfig{ChainHash: *network.GenesisHash, QueryCfg: queries}, graph)),
		must(paymentsdb.NewSQLStore(&paymentsdb.SQLStoreConfig{QueryCfg: queries}, payments))
}

func paidHashes(payments paymentsdb.DB) []string {
	hashes := []string{}
	// Small pages, so that the trial needs more than one.
	for query := (paymentsdb.Query{MaxPayments: 2}); ; {
		page := must(payments.QueryPayments(ctx, query))
		if len(page.Payments) == 0 {
			return hashes
		}
		for _, payment := range page.Payments {
			if payment.Status == paymentsdb.StatusSucceeded {
				hashes = append(hashes, payment.Info.PaymentIdentifier.String())
			}
		}
		query.IndexOffset = page.LastIndexOffset
	}
}

func exportNode(backends *lncfg.DatabaseBackends, db *channeldb.DB) object {
	loader := must(btcwallet.NewWalletLoader(network, 0, backends.WalletDB))
	wallet := must(loader.OpenExistingWallet(lnwallet.DefaultPublicPassphrase, false))
	check(wallet.Unlock(lnwallet.DefaultPrivatePassphrase, nil))
	ring := keychain.NewBtcWalletKeyRing(wallet, keychain.CoinTypeTestnet)
	secret := func(locator keychain.KeyLocator) string {
		return hex.EncodeToString(must(ring.DerivePrivKey(keychain.KeyDescriptor{KeyLocator: locator})).Serialize())
	}
	state, marked := db.ChannelStateDB(), isMarked(db)
	graph, payments := openStores(backends)

	channels, peers := []object{}, object{}
	for _, channel := range must(state.FetchAllChannels()) {
		if reason := obstacle(channel, marked); reason != "" {
			log.Fatalf("channel %v: %s", channel.FundingOutpoint, reason)
		}
		channels = append(channels, exportChannel(channel, secret, graph))
	}
	for _, peer := range must(state.LinkNodeDB().FetchAllLinkNodes()) {
		peers[point(peer.IdentityPub)] = fmt.Sprint(peer.Addresses)
	}
	return object{
		"node_secret": secret(keychain.KeyLocator{Family: keychain.KeyFamilyNodeKey}),
		"height":      wallet.Manager.SyncedTo().Height,
		"channels":    channels,
		"peers":       peers,
		"paid":        paidHashes(payments),
	}
}
