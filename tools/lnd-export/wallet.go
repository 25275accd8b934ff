package main

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript"
	"github.com/btcsuite/btcwallet/waddrmgr"
	"github.com/btcsuite/btcwallet/wtxmgr"
	"github.com/lightningnetwork/lnd/keychain"
	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/lnwallet"
)

var addressesBucket, transactionsBucket = []byte("waddrmgr"), []byte("wtxmgr")

// LND's wallet, beneath its loader and key ring, which both open transactions for writing.
type wallet struct {
	db      kvdb.Backend
	manager *waddrmgr.Manager
}

func unlockWallet(db kvdb.Backend, o *options) (*wallet, error) {
	public, private := lnwallet.DefaultPublicPassphrase, lnwallet.DefaultPrivatePassphrase
	if o.PasswordFile != "" {
		password, err := os.ReadFile(lncfg.CleanAndExpandPath(o.PasswordFile))
		if err != nil {
			return nil, err
		}
		private = bytes.TrimRight(password, "\r\n")
		public = private
	}
	manager, err := view(db, func(tx kvdb.RTx) (*waddrmgr.Manager, error) {
		bucket := tx.ReadBucket(addressesBucket)
		if bucket == nil {
			return nil, missing(errors.New("no wallet"))
		}
		manager, err := waddrmgr.Open(bucket, public, o.network)
		if err != nil {
			return nil, err
		}
		if manager.WatchOnly() {
			return nil, errors.New("this LND has a remote signer, whose keys this program cannot read")
		}
		return manager, manager.Unlock(bucket, private)
	})
	if refusal, ok := errors.AsType[waddrmgr.ManagerError](err); ok && refusal.ErrorCode == waddrmgr.ErrWrongPassphrase {
		return nil, errors.New("the wallet's password is missing or wrong; give it with --wallet-unlock-password-file")
	}
	return &wallet{db, manager}, err
}

func (w *wallet) secrets(locators ...keychain.KeyLocator) ([]*btcec.PrivateKey, error) {
	scope, err := w.manager.FetchScopedKeyManager(waddrmgr.KeyScope{
		Purpose: keychain.BIP0043Purpose, Coin: w.manager.ChainParams().HDCoinType,
	})
	if err != nil {
		return nil, err
	}
	return view(w.db, func(tx kvdb.RTx) ([]*btcec.PrivateKey, error) {
		bucket, keys := tx.ReadBucket(addressesBucket), make([]*btcec.PrivateKey, len(locators))
		for i, at := range locators {
			address, err := scope.DeriveFromKeyPath(bucket, waddrmgr.DerivationPath{InternalAccount: uint32(at.Family), Index: at.Index})
			if err != nil {
				return nil, err
			}
			if keys[i], err = address.(waddrmgr.ManagedPubKeyAddress).PrivKey(); err != nil {
				return nil, err
			}
		}
		return keys, nil
	})
}

// Those that LND could spend, also if they are leased or their spending has yet to confirm.
func (w *wallet) coins() ([]wtxmgr.Credit, error) {
	return view(w.db, func(tx kvdb.RTx) ([]wtxmgr.Credit, error) {
		bucket := tx.ReadBucket(transactionsBucket)
		store, err := wtxmgr.Open(bucket, w.manager.ChainParams())
		if err != nil {
			return nil, err
		}
		coins, err := store.OutputsToWatch(bucket)
		return slices.DeleteFunc(coins, func(coin wtxmgr.Credit) bool { return w.onlyWatches(tx, coin.PkScript) }), err
	})
}

func (w *wallet) onlyWatches(tx kvdb.RTx, script []byte) bool {
	_, addresses, _, err := txscript.ExtractPkScriptAddrs(script, w.manager.ChainParams())
	if err != nil || len(addresses) != 1 {
		return false
	}
	bucket := tx.ReadBucket(addressesBucket)
	scope, account, err := w.manager.AddrAccount(bucket, addresses[0])
	if err != nil {
		return false
	}
	watches, err := w.manager.IsWatchOnlyAccount(bucket, scope.Scope(), account)
	return err == nil && watches
}
