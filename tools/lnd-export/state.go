package main

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/lightningnetwork/lnd/channeldb"

	"picket/tools/lnd-export/pb"
)

// What must not change between the proof and the mark.
type state struct {
	// Those with no obstacle, and a record for each.
	channels  []*channeldb.OpenChannel
	records   []*pb.Record
	obstacles []*pb.Obstacle
}

func (n *node) readState(isMarked bool) (*state, error) {
	channels, err := n.channels()
	if err != nil {
		return nil, err
	}
	aliases, err := view(n.db, readAliases)
	if err != nil {
		return nil, err
	}
	height := uint32(n.wallet.manager.SyncedTo().Height)
	reasons, described := make([]string, len(channels)), make([]*pb.Channel, len(channels))
	err = forEach(channels, func(i int, c *channeldb.OpenChannel) (err error) {
		if reasons[i], err = channelObstacle(c, height, isMarked); err == nil && reasons[i] == "" {
			described[i], err = n.describe(c, aliases)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s := &state{}
	for i, c := range channels {
		if reasons[i] != "" {
			s.obstacles = append(s.obstacles, obstacle("channel", c.FundingOutpoint, reasons[i]))
			continue
		}
		s.channels = append(s.channels, c)
		s.records = append(s.records, &pb.Record{Record: &pb.Record_Channel{Channel: described[i]}})
	}
	others, err := n.otherObstacles()
	s.obstacles = append(s.obstacles, others...)
	return s, err
}

func (s *state) digested() []*pb.Record {
	records := slices.Clone(s.records)
	for _, it := range s.obstacles {
		records = append(records, &pb.Record{Record: &pb.Record_Obstacle{Obstacle: it}})
	}
	return records
}

func (s *state) requireDigest(proved []byte) error {
	digest, err := digestOf(s.digested())
	if err == nil && !bytes.Equal(digest, proved) {
		return errors.New("LND's channels have changed since they were proved; run `picket import undo`, and prove them again")
	}
	return err
}

func writeState(n *node, request *pb.Request, out io.Writer) error {
	mark, err := n.currentMark()
	if err != nil {
		return err
	}
	isMarked := mark.Stage != pb.Stage_STAGE_UNMARKED
	if err := n.requireStamp(request.Token, isMarked); err != nil {
		return err
	}
	s, err := n.readState(isMarked)
	if err != nil {
		return err
	}
	tip := n.wallet.manager.SyncedTo()
	header := &pb.Header{Kind: pb.Kind_KIND_STATE, BlockHeight: uint32(tip.Height), BlockHash: tip.Hash[:], Token: request.Token}
	return n.export(out, request, header, s.digested(), func(e *export) error {
		// The node is offline, and the operator should learn at once that LND must start again.
		if len(s.obstacles) > 0 {
			return nil
		}
		if err := n.addNodes(e, s.channels); err != nil {
			return err
		}
		return n.addHistory(e, request, s.channels, true)
	})
}
