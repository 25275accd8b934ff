// A trial of the exporter. It prints secrets in the clear, so it reads regtest only.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"path/filepath"

	"github.com/btcsuite/btclog/v2"
	"github.com/jessevdk/go-flags"
	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/lncfg"
)

type object = map[string]any

var ctx = context.Background()

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	options := struct {
		Dir  string    `long:"lnddir" required:"true"`
		DB   *lncfg.DB `group:"db" namespace:"db"`
		Args struct {
			Verb string `description:"export, tombstone, mark or unmark"`
		} `positional-args:"true" required:"true"`
	}{DB: lncfg.DefaultDB()}
	if _, err := flags.Parse(&options); err != nil {
		os.Exit(2)
	}
	graph := filepath.Join(options.Dir, "data/graph/regtest")
	chain := filepath.Join(options.Dir, "data/chain/bitcoin/regtest")
	check(options.DB.Init(ctx, graph))
	backends := must(options.DB.GetBackends(ctx, graph, chain, options.Dir, false, false, btclog.Disabled))

	db := must(channeldb.CreateWithBackend(backends.ChanStateDB, channeldb.OptionNoMigration(true)))
	switch options.Args.Verb {
	case "export":
		check(json.NewEncoder(os.Stdout).Encode(exportNode(backends, db)))
	case "tombstone":
		addTombstone(db)
	case "mark":
		mark(db)
	case "unmark":
		unmark(db)
	default:
		log.Fatal("the verb must be export, tombstone, mark or unmark")
	}
	check(backends.ChanStateDB.Close())
}
