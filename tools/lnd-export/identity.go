package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lightningnetwork/lnd/kvdb/etcd"
	"github.com/lightningnetwork/lnd/lncfg"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
)

// Names the channel database by what a copy does not share with it. A clone of a whole machine or
// server differs only in when it was started, so a restart of those changes the name too.
func identify(o *options) (string, error) {
	identify := identifyFile
	switch o.DB.Backend {
	case lncfg.PostgresBackend:
		identify = identifyPostgres
	case lncfg.EtcdBackend:
		identify = identifyEtcd
	}
	facts, err := identify(o)
	if err != nil {
		return "", fmt.Errorf("identifying LND's database: %w", err)
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(facts))), nil
}

func thisBoot(facts ...any) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintln(string(boot), facts), err
}

// A file system's snapshot has the same inode on another device. The path is left out, since LND may
// see the file in a container.
func identifyFile(o *options) (string, error) {
	at := o.channelsPlace()
	name := at.boltFile
	if o.DB.Backend == lncfg.SqliteBackend {
		name = at.sqliteFile
	}
	var file unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, filepath.Join(at.folder, name), 0, unix.STATX_INO|unix.STATX_BTIME, &file); err != nil {
		return "", err
	}
	return thisBoot(file.Dev_major, file.Dev_minor, file.Ino, file.Btime.Sec, file.Btime.Nsec)
}

// A restored base backup keeps the system identifier, so that would not do.
func identifyPostgres(o *options) (string, error) {
	const query = `SELECT pg_is_in_recovery(), concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), oid, to_regclass($1)::oid)
		FROM pg_database WHERE datname = current_database()`
	var isStandby bool
	var facts string
	err := askPostgres(o.DB.Postgres.Dsn, query, lncfg.NSChannelDB+"_kv", &isStandby, &facts)
	if isStandby {
		return "", errors.New("this Postgres is a standby; give the primary, which LND writes to")
	}
	return facts, err
}

// A copy of a member's folder keeps the cluster's id, so the way to it counts too.
func identifyEtcd(o *options) (string, error) {
	answer, err := askEtcd(o.DB.Etcd, lncfg.NSChannelDB)
	if err != nil {
		return "", err
	}
	return thisBoot(answer.Header.ClusterId, o.DB.Etcd.Host, o.DB.Etcd.Namespace)
}

// Where etcd does not answer, LND's driver would wait for ever.
func askEtcd(config *etcd.Config, key string, how ...clientv3.OpOption) (answer *clientv3.GetResponse, err error) {
	limited, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client, _, _, err := etcd.NewEtcdClient(limited, *config)
	if err == nil {
		defer client.Close()
		answer, err = client.Get(limited, key, how...)
	}
	if err != nil {
		return nil, fmt.Errorf("reaching etcd at %q: %w", config.Host, err)
	}
	return answer, nil
}
