package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/kvdb/sqlbase"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/sqldb"
	"go.etcd.io/bbolt"
)

const (
	lockTimeout    = time.Second
	connectTimeout = 10 * time.Second
)

var errInUse = errors.New("is in use")

// Where each backend keeps one of LND's key-value databases.
type place struct{ folder, boltFile, sqliteFile, namespace string }

func (o *options) channelsPlace() place {
	return place{o.graphDir(), lncfg.ChannelDBName, lncfg.SqliteChannelDBName, lncfg.NSChannelDB}
}

func (o *options) walletPlace() place {
	return place{o.chainDir(), lncfg.WalletDBName, lncfg.SqliteChainDBName, lncfg.NSWalletDB}
}

// LND's drivers create whatever is missing, so each case looks first.
func openBackend(config *lncfg.DB, at place, writes bool) (kvdb.Backend, error) {
	sqlbase.Init(workers)
	switch config.Backend {
	case lncfg.SqliteBackend:
		if err := requireFile(filepath.Join(at.folder, at.sqliteFile)); err != nil {
			return nil, err
		}
		settings := lncfg.GetSqliteConfigKVDB(config.Sqlite)
		// The mark must be on the disk before its receipt leaves, whatever LND was told.
		settings.PragmaOptions = []string{"synchronous=full"}
		return kvdb.Open(kvdb.SqliteBackendName, ctx, settings, at.folder, at.sqliteFile, at.namespace)
	case lncfg.PostgresBackend:
		if err := requireTable(config.Postgres.Dsn, at.namespace+"_kv"); err != nil {
			return nil, err
		}
		settings := lncfg.GetPostgresConfigKVDB(config.Postgres)
		if writes {
			var err error
			if settings.Dsn, err = durable(settings.Dsn); err != nil {
				return nil, err
			}
		}
		return kvdb.Open(kvdb.PostgresBackendName, ctx, settings, at.namespace)
	case lncfg.EtcdBackend:
		if _, err := askEtcd(config.Etcd, at.namespace); err != nil {
			return nil, err
		}
		return kvdb.Open(kvdb.EtcdBackendName, ctx, config.Etcd.CloneWithSubNamespace(at.namespace))
	}
	path := filepath.Join(at.folder, at.boltFile)
	if err := requireFile(path); err != nil {
		return nil, err
	}
	// Without its list of free pages, bbolt reads the whole file each time that it is opened for writing.
	const noFreelistSync = false
	backend, err := kvdb.Open(kvdb.BoltBackendName, path, noFreelistSync, lockTimeout, !writes)
	if errors.Is(err, bbolt.ErrTimeout) {
		return nil, fmt.Errorf("%s %w; stop LND, or take keys and history from a snapshot", path, errInUse)
	}
	return backend, err
}

func openNativeSQL(o *options) (*sqldb.BaseDB, *sqldb.QueryConfig, error) {
	if o.DB.Backend == lncfg.PostgresBackend {
		if err := requireTable(o.DB.Postgres.Dsn, "migration_tracker"); err != nil {
			return nil, nil, err
		}
		store, err := sqldb.NewPostgresStore(o.DB.Postgres)
		if err != nil {
			return nil, nil, err
		}
		return store.BaseDB, &o.DB.Postgres.QueryConfig, nil
	}
	path := filepath.Join(o.graphDir(), lncfg.SqliteNativeDBName)
	if err := requireFile(path); err != nil {
		return nil, nil, err
	}
	store, err := sqldb.NewSqliteStore(o.DB.Sqlite, path)
	if err != nil {
		return nil, nil, err
	}
	return store.BaseDB, &o.DB.Sqlite.QueryConfig, nil
}

func missing(cause error) error {
	return fmt.Errorf("LND's database is not there (%w); give the --lnddir, network and --db options that LND runs with", cause)
}

func requireFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return missing(err)
	}
	if info.Size() == 0 {
		return missing(fmt.Errorf("%s is empty", path))
	}
	return nil
}

// The mark must be on the disk before its receipt leaves, and on any synchronous standby's.
func durable(dsn string) (string, error) {
	var level string
	err := askPostgres(dsn, "SELECT current_setting($1)", "synchronous_commit", &level)
	// A pooler may refuse the parameter, so it is given only where it is needed.
	if err != nil || level == "on" || level == "remote_apply" {
		return dsn, err
	}
	return withSetting(dsn, "synchronous_commit", "on"), nil
}

func withSetting(dsn, name, value string) string {
	if address, err := url.Parse(dsn); err == nil && strings.HasPrefix(address.Scheme, "postgres") {
		query := address.Query()
		query.Set(name, value)
		address.RawQuery = query.Encode()
		return address.String()
	}
	return fmt.Sprintf("%s %s=%s", dsn, name, value)
}

func requireTable(dsn, table string) error {
	var exists bool
	err := askPostgres(dsn, "SELECT to_regclass($1) IS NOT NULL", table, &exists)
	if err == nil && !exists {
		return missing(fmt.Errorf("no table %s", table))
	}
	return err
}

func askPostgres(dsn, query, argument string, row ...any) error {
	db, err := sql.Open("pgx", dsn)
	if err != nil {
		return err
	}
	defer db.Close()
	limited, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := db.QueryRowContext(limited, query, argument).Scan(row...); err != nil {
		return fmt.Errorf("reaching Postgres: %w", err)
	}
	return nil
}

var errReadOnly = errors.New("LND's code tried to write while it was only to read")

// All of LND's code gets the database through this, but for the mark's.
type readOnly struct{ kvdb.Backend }

func (readOnly) Update(func(kvdb.RwTx) error, func()) error { return errReadOnly }
func (readOnly) BeginReadWriteTx() (kvdb.RwTx, error)       { return nil, errReadOnly }

// Makes LND's writes part of a transaction of ours.
type within struct {
	kvdb.Backend
	tx kvdb.RwTx
}

func (w within) Update(write func(kvdb.RwTx) error, _ func()) error { return write(w.tx) }

// Reads a value in one transaction, which a backend may repeat.
func view[T any](db kvdb.Backend, read func(kvdb.RTx) (T, error)) (value T, err error) {
	err = db.View(func(tx kvdb.RTx) (err error) {
		value, err = read(tx)
		return err
	}, func() {})
	return value, err
}
