package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lightningnetwork/lnd/lncfg"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
)

const stopLnd = "stop LND and its standbys, and keep them from restarting"

// A fenced LND signs nothing, but it tells each peer its state, and peers close once that is old.
// This must come before the exporter opens the database itself.
func requireStopped(o *options) error {
	if err := requireSilent(o.RPCServer); err != nil {
		return err
	}
	switch o.DB.Backend {
	case lncfg.SqliteBackend:
		return requireNoLock(o.channelsPlace())
	case lncfg.PostgresBackend:
		return requireNoSession(o.DB.Postgres.Dsn)
	case lncfg.EtcdBackend:
		return requireNoCandidate(o)
	}
	// bbolt's own lock keeps the exporter out.
	return nil
}

func requireSilent(api string) error {
	connection, err := dial(api)
	if err != nil {
		return nil
	}
	connection.Close()
	return fmt.Errorf("LND answers at %s; %s", api, stopLnd)
}

// With a write-ahead log, each connection holds a lock for as long as it is open.
func requireNoLock(at place) error {
	file, err := os.Open(filepath.Join(at.folder, at.sqliteFile))
	if err != nil {
		return missing(err)
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return err
	}
	return fmt.Errorf("%s %w by process %d; %s, and stop any other program that has it open", file.Name(), errInUse, lock.Pid, stopLnd)
}

// LND's sessions have no name, unless its DSN gives them ours.
func requireNoSession(dsn string) error {
	const query = `SELECT coalesce(string_agg(concat(pid, ' of ', usename, ' at ', coalesce(host(client_addr), 'the server')), $1), '')
		FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid() AND usename IS NOT NULL
		AND coalesce(backend_type, 'client backend') = 'client backend' AND application_name IN ('', current_setting('application_name'))`
	var sessions string
	// Those of the exporter's last run take a moment to end.
	for range 10 {
		if err := askPostgres(dsn, query, ", ", &sessions); err != nil || sessions == "" {
			return err
		}
		time.Sleep(300 * time.Millisecond)
	}
	return fmt.Errorf("LND's database %w by the sessions %s; %s. Give a monitor its own application_name, and close a pooler's idle sessions",
		errInUse, sessions, stopLnd)
}

// The leader and each standby keep a key there.
func requireNoCandidate(o *options) error {
	answer, err := askEtcd(o.DB.Etcd, o.Cluster.ElectionPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
	if err != nil || answer.Count == 0 {
		return err
	}
	return fmt.Errorf("LND's database %w: %q stands in its election; %s. If it was killed, wait for its cluster.leader-session-ttl",
		errInUse, answer.Kvs[0].Value, stopLnd)
}

// An exporter outlives a `picket import` that is cut off, as under ssh. No receipt may call the database
// unmarked while that one may yet mark it.
func takeTurn(o *options) (*os.File, error) {
	turn, err := os.Open(o.LndDir)
	if err != nil {
		turn, err = os.Open("/proc/self/exe")
	}
	if err != nil {
		return nil, err
	}
	for began := time.Now(); time.Since(began) < lockTimeout; time.Sleep(lockTimeout / 20) {
		// A file system that has no such locks must not keep a move from ending.
		if unix.Flock(int(turn.Fd()), unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK {
			return turn, nil
		}
	}
	turn.Close()
	return nil, errors.New("another picket-lnd-export still runs on this machine; wait for it or end it, and do not start LND meanwhile")
}
