package main

import (
	"errors"
	"log"

	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/kvdb"
)

// LND reads the tombstone only as it starts. It reads a channel's status in each transaction that
// advances the channel, and before a force close, and does neither with this one.
var fence = channeldb.ChanStatusLocalDataLoss

func isMarked(db *channeldb.DB) bool {
	err := kvdb.View(db, func(tx kvdb.RTx) error {
		_, err := channeldb.CheckMarkerPresent(tx, channeldb.TombstoneKey)
		return err
	}, func() {})
	if errors.Is(err, channeldb.ErrMarkerNotPresent) {
		return false
	}
	check(err)
	return true
}

func mark(db *channeldb.DB) {
	channels, wasMarked := must(db.ChannelStateDB().FetchAllChannels()), isMarked(db)
	for _, channel := range channels {
		// An undo must never clear a real loss of data.
		if reason := obstacle(channel, wasMarked); reason != "" {
			log.Fatalf("channel %v: %s", channel.FundingOutpoint, reason)
		}
	}
	addTombstone(db)
	for _, channel := range channels {
		check(channel.ApplyChanStatus(fence))
	}
}

func addTombstone(db *channeldb.DB) {
	check(kvdb.Update(db, func(tx kvdb.RwTx) error {
		return channeldb.AddMarker(tx, channeldb.TombstoneKey, []byte("moved to Picket"))
	}, func() {}))
}

func unmark(db *channeldb.DB) {
	if !isMarked(db) {
		log.Fatal("the database is not marked")
	}
	for _, channel := range must(db.ChannelStateDB().FetchAllChannels()) {
		check(channel.ClearChanStatus(fence))
	}
	check(kvdb.Update(db, func(tx kvdb.RwTx) error {
		return tx.DeleteTopLevelBucket(channeldb.TombstoneKey)
	}, func() {}))
}
