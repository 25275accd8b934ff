package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg/chainhash"
	"github.com/lightningnetwork/lnd/channeldb"
	graphdb "github.com/lightningnetwork/lnd/graph/db"
	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/lnwire"
	"github.com/lightningnetwork/lnd/netann"

	"picket/tools/lnd-export/pb"
)

type aliases struct {
	// By the short id under which LND first knew the channel.
	ours  map[uint64][]uint64
	peers map[lnwire.ChannelID]uint64
}

// LND's own manager of aliases reads them only in a transaction that writes.
func readAliases(tx kvdb.RTx) (*aliases, error) {
	all := &aliases{map[uint64][]uint64{}, map[lnwire.ChannelID]uint64{}}
	each := func(name string, note func(key []byte, value uint64)) error {
		bucket := tx.ReadBucket([]byte(name))
		if bucket == nil {
			return missing(errors.New("no " + name))
		}
		return kvdb.ForAll(bucket, func(key, value []byte) error {
			note(key, binary.BigEndian.Uint64(value))
			return nil
		})
	}
	return all, errors.Join(
		each("alias-bucket", func(alias []byte, base uint64) {
			all.ours[base] = append(all.ours[base], binary.BigEndian.Uint64(alias))
		}),
		each("invoice-alias-bucket", func(id []byte, alias uint64) { all.peers[lnwire.ChannelID(id)] = alias }),
	)
}

func wireBytes[M lnwire.Message](message M, err error) ([]byte, error) {
	var buffer bytes.Buffer
	if err == nil {
		err = message.Encode(&buffer, 0)
	}
	return buffer.Bytes(), err
}

func (n *node) addGossip(channel *pb.Channel, c *channeldb.OpenChannel) error {
	edge, ours, theirs, err := n.graph.FetchChannelEdgesByOutpoint(ctx, lnwire.GossipVersion1, &c.FundingOutpoint)
	if errors.Is(err, graphdb.ErrEdgeNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if bytes.Equal(edge.NodeKey1Bytes[:], channel.Terms.Peer) {
		ours, theirs = theirs, ours
	}
	var errs [3]error
	if ours != nil {
		channel.LocalUpdate, errs[0] = wireBytes(n.signUpdate(netann.UnsignedChannelUpdateFromEdge(edge, ours)))
	}
	if theirs != nil {
		channel.RemoteUpdate, errs[1] = wireBytes(netann.ChannelUpdateFromEdge(edge, theirs))
	}
	if edge.AuthProof != nil {
		channel.Announcement, errs[2] = wireBytes(edge.ToChannelAnnouncement())
	}
	return errors.Join(errs[:]...)
}

// The signature in LND's graph may be for another of the channel's short ids.
func (n *node) signUpdate(update *lnwire.ChannelUpdate1) (*lnwire.ChannelUpdate1, error) {
	data, err := update.DataToSign()
	if err == nil {
		update.Signature, err = lnwire.NewSigFromWireECDSA(sign(n.key, chainhash.DoubleHashB(data)))
	}
	return update, err
}

// Adds the channels' peers, and then our own announcement.
func (n *node) addNodes(e *export, channels []*channeldb.OpenChannel) error {
	seen := map[btcec.PublicKey]bool{}
	firsts := slices.DeleteFunc(slices.Clone(channels), func(c *channeldb.OpenChannel) bool {
		wasSeen := seen[*c.IdentityPub]
		seen[*c.IdentityPub] = true
		return wasSeen
	})
	records := make([]*pb.Record, len(firsts))
	err := forEach(firsts, func(i int, c *channeldb.OpenChannel) error {
		peer, err := n.peer(c.IdentityPub)
		records[i] = &pb.Record{Record: &pb.Record_Peer{Peer: peer}}
		return err
	})
	if err != nil {
		return err
	}
	own, err := n.graph.SourceNode(ctx, lnwire.GossipVersion1)
	if err != nil {
		return err
	}
	announcement, err := wireBytes(own.NodeAnnouncement(true))
	if err != nil {
		return err
	}
	return e.add(append(records, &pb.Record{Record: &pb.Record_Node{Node: &pb.Node{Announcement: announcement}}})...)
}

func (n *node) peer(id *btcec.PublicKey) (*pb.Peer, error) {
	_, announced, err := n.graph.AddrsForNode(ctx, lnwire.GossipVersion1, id)
	if err != nil {
		return nil, err
	}
	link, err := n.db.ChannelStateDB().LinkNodeDB().FetchLinkNode(id)
	if err != nil {
		return nil, err
	}
	peer := &pb.Peer{Id: id.SerializeCompressed()}
	for _, address := range slices.Concat(announced, link.Addresses) {
		if _, isUnknown := address.(*lnwire.OpaqueAddrs); !isUnknown && !slices.Contains(peer.Addresses, address.String()) {
			peer.Addresses = append(peer.Addresses, address.String())
		}
	}
	return peer, nil
}
