package main

import (
	"bytes"
	"io"
	"log"

	"github.com/lightningnetwork/lnd/channeldb"

	"picket/tools/lnd-export/pb"
)

func writeKeys(n *node, request *pb.Request, out io.Writer) error {
	channels, err := n.movableChannels()
	if err != nil {
		return err
	}
	records := make([]*pb.Record, 1+len(channels))
	records[0] = &pb.Record{Record: &pb.Record_NodeKey{NodeKey: &pb.NodeKey{Secret: n.key.Serialize()}}}
	err = forEach(channels, func(i int, c *channeldb.OpenChannel) error {
		keys, err := n.channelKeys(c)
		records[1+i] = &pb.Record{Record: &pb.Record_ChannelKeys{ChannelKeys: keys}}
		return err
	})
	if err != nil {
		return err
	}
	return n.export(out, request, &pb.Header{Kind: pb.Kind_KIND_KEYS}, nil, func(e *export) error { return e.add(records...) })
}

// Those of a type that can move. It names the others, since LND's API hides one type from the census.
func (n *node) movableChannels() (movable []*channeldb.OpenChannel, err error) {
	channels, err := n.channels()
	for _, c := range channels {
		if reason := typeObstacle(c.ChanType); reason != "" {
			log.Printf("channel %v: %s", c.FundingOutpoint, reason)
		} else {
			movable = append(movable, c)
		}
	}
	return movable, err
}

func (n *node) channelKeys(c *channeldb.OpenChannel) (*pb.ChannelKeys, error) {
	ours := &c.LocalChanCfg
	keys, err := n.wallet.secrets(ours.MultiSigKey.KeyLocator, ours.RevocationBasePoint.KeyLocator,
		ours.PaymentBasePoint.KeyLocator, ours.DelayBasePoint.KeyLocator, ours.HtlcBasePoint.KeyLocator)
	if err != nil {
		return nil, err
	}
	secrets := &pb.FiveKeys{
		Funding: keys[0].Serialize(), Revocation: keys[1].Serialize(), Payment: keys[2].Serialize(),
		Delayed: keys[3].Serialize(), Htlc: keys[4].Serialize(),
	}
	// LND has had two ways to derive it, so it is copied.
	var seed bytes.Buffer
	err = c.RevocationProducer.Encode(&seed)
	return &pb.ChannelKeys{Funding: outpoint(c.FundingOutpoint), Secrets: secrets, CommitmentSeed: seed.Bytes()}, err
}
