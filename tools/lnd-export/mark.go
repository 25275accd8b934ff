package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/kvdb"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

// LND prints its tombstone as it refuses to start. The encoded mark follows this text.
const tombstoneText = "this node has moved to Picket, and running LND on it would lose its channels; " +
	"only `picket import undo` may remove this mark: "

// One sync serves this many, and the transaction stays within the limits that LND asks of etcd.
const fencesPerTransaction = 100

// LND reads the tombstone only as it starts. It reads a channel's status in each transaction that
// advances the channel, and before a force close, and does neither with this one.
var fence = channeldb.ChanStatusLocalDataLoss

var standings = map[pb.Stage]string{
	pb.Stage_STAGE_UNMARKED: "LND's database is not marked",
	pb.Stage_STAGE_MARKING:  "the mark is not complete; repeat `picket import try`",
	pb.Stage_STAGE_MARKED:   "another command has completed the mark; repeat this one",
	pb.Stage_STAGE_FINAL:    "the mark is final: Picket may have signed, so LND must never run again",
	pb.Stage_STAGE_UNDOING:  "the mark is being removed; repeat `picket import undo`",
}

var errPermit = errors.New("the permit is not the one that the mark asks for")

func readMark(tx kvdb.RTx) (*pb.Mark, error) {
	text, err := channeldb.CheckMarkerPresent(tx, channeldb.TombstoneKey)
	if errors.Is(err, channeldb.ErrMarkerNotPresent) {
		return &pb.Mark{Stage: pb.Stage_STAGE_UNMARKED}, nil
	} else if err != nil {
		return nil, err
	}
	rest, isOurs := bytes.CutPrefix(text, []byte(tombstoneText))
	encoded, err := base64.StdEncoding.AppendDecode(nil, rest)
	mark := &pb.Mark{}
	if !isOurs || err != nil || proto.Unmarshal(encoded, mark) != nil {
		return nil, fmt.Errorf("this is not LND's live database: another program has retired it with the tombstone %q", text)
	}
	return mark, nil
}

func writeMark(tx kvdb.RwTx, mark *pb.Mark, stage pb.Stage) error {
	mark.Stage = stage
	encoded, err := proto.Marshal(mark)
	if err != nil {
		return err
	}
	return channeldb.AddMarker(tx, channeldb.TombstoneKey, base64.StdEncoding.AppendEncode([]byte(tombstoneText), encoded))
}

func (n *node) currentMark() (*pb.Mark, error) { return view(n.db, readMark) }

func requireStage(mark *pb.Mark, request *pb.Request, stages ...pb.Stage) error {
	isOurs := bytes.Equal(mark.ClusterId, request.ClusterId) && bytes.Equal(mark.Attempt, request.Attempt)
	if mark.Stage != pb.Stage_STAGE_UNMARKED && !isOurs {
		return errors.New("LND's database has the mark of another import; finish or undo that one on its cluster")
	}
	if !slices.Contains(stages, mark.Stage) {
		return errors.New(standings[mark.Stage])
	}
	return nil
}

// Every write goes through this, and so commits only while the request's own mark is at one of `stages`.
func (n *node) update(request *pb.Request, write func(kvdb.RwTx, *pb.Mark) error, stages ...pb.Stage) error {
	return n.writable.Update(func(tx kvdb.RwTx) error {
		mark, err := readMark(tx)
		if err != nil {
			return err
		}
		if err := requireStage(mark, request, stages...); err != nil {
			return err
		}
		return write(tx, mark)
	}, func() {})
}

// Raises or lifts every channel's fence while the mark is at `during`.
func (n *node) changeFences(request *pb.Request, channels []*channeldb.OpenChannel, during pb.Stage) error {
	change := (*channeldb.OpenChannel).ApplyChanStatus
	if during == pb.Stage_STAGE_UNDOING {
		change = (*channeldb.OpenChannel).ClearChanStatus
	}
	for batch := range slices.Chunk(channels, fencesPerTransaction) {
		err := n.update(request, func(tx kvdb.RwTx, _ *pb.Mark) error {
			db, err := channeldb.CreateWithBackend(within{tx: tx}, channeldb.OptionNoMigration(true))
			if err != nil {
				return err
			}
			for _, c := range batch {
				// LND reads the channel afresh, and needs only its name.
				named := &channeldb.OpenChannel{
					Db: db.ChannelStateDB(), IdentityPub: c.IdentityPub, ChainHash: c.ChainHash, FundingOutpoint: c.FundingOutpoint,
				}
				if err := change(named, fence); err != nil {
					return fmt.Errorf("channel %v: %w", c.FundingOutpoint, err)
				}
			}
			return nil
		}, during)
		if err != nil {
			return err
		}
	}
	return nil
}

func mark(n *node, request *pb.Request) error {
	if len(request.Attempt) == 0 || len(request.FinishPermitHash) != sha256.Size || len(request.UndoPermitHash) != sha256.Size {
		return errors.New("the request lacks its attempt or a permit's hash")
	}
	current, err := n.currentMark()
	if err != nil {
		return err
	}
	var channels []*channeldb.OpenChannel
	switch current.Stage {
	case pb.Stage_STAGE_UNMARKED:
		channels, err = n.beginMark(request)
	case pb.Stage_STAGE_MARKING:
		channels, err = n.channels()
	default:
		return requireStage(current, request, pb.Stage_STAGE_MARKED, pb.Stage_STAGE_FINAL)
	}
	if err != nil {
		return err
	}
	if err := n.changeFences(request, channels, pb.Stage_STAGE_MARKING); err != nil {
		return err
	}
	// An LND that still runs may have advanced a channel until its fence stood.
	s, err := n.readState(true)
	if err != nil {
		return err
	}
	return n.update(request, func(tx kvdb.RwTx, mark *pb.Mark) error {
		if err := s.requireDigest(mark.Digest); err != nil {
			return err
		}
		return writeMark(tx, mark, pb.Stage_STAGE_MARKED)
	}, pb.Stage_STAGE_MARKING)
}

// Writes the tombstone, and returns the channels to fence.
func (n *node) beginMark(request *pb.Request) ([]*channeldb.OpenChannel, error) {
	s, err := n.readState(false)
	if err != nil {
		return nil, err
	}
	// A real loss of data is one of these, and an undo would take it for a fence.
	if len(s.obstacles) > 0 {
		return nil, fmt.Errorf("%s: %s", s.obstacles[0].Subject, s.obstacles[0].Reason)
	}
	if err := s.requireDigest(request.Digest); err != nil {
		return nil, err
	}
	return s.channels, n.update(request, func(tx kvdb.RwTx, _ *pb.Mark) error {
		return writeMark(tx, &pb.Mark{
			ClusterId: request.ClusterId, Attempt: request.Attempt, Digest: request.Digest,
			FinishPermitHash: request.FinishPermitHash, UndoPermitHash: request.UndoPermitHash,
		}, pb.Stage_STAGE_MARKING)
	}, pb.Stage_STAGE_UNMARKED)
}

func permits(request *pb.Request, hash []byte) bool {
	given := sha256.Sum256(request.Permit)
	return bytes.Equal(given[:], hash)
}

// It does not read the state again. Picket can no longer undo, so a refusal would leave nobody to act.
func finish(n *node, request *pb.Request) error {
	return n.update(request, func(tx kvdb.RwTx, mark *pb.Mark) error {
		if !permits(request, mark.FinishPermitHash) {
			return errPermit
		}
		return writeMark(tx, mark, pb.Stage_STAGE_FINAL)
	}, pb.Stage_STAGE_MARKED, pb.Stage_STAGE_FINAL)
}

func undo(n *node, request *pb.Request) error {
	if current, err := n.currentMark(); err != nil || current.Stage == pb.Stage_STAGE_UNMARKED {
		return err
	}
	err := n.update(request, func(tx kvdb.RwTx, mark *pb.Mark) error {
		if !permits(request, mark.UndoPermitHash) {
			return errPermit
		}
		return writeMark(tx, mark, pb.Stage_STAGE_UNDOING)
	}, pb.Stage_STAGE_MARKING, pb.Stage_STAGE_MARKED, pb.Stage_STAGE_UNDOING)
	if err != nil {
		return err
	}
	channels, err := n.channels()
	if err != nil {
		return err
	}
	if err := n.changeFences(request, channels, pb.Stage_STAGE_UNDOING); err != nil {
		return err
	}
	return n.update(request, func(tx kvdb.RwTx, _ *pb.Mark) error {
		return tx.DeleteTopLevelBucket(channeldb.TombstoneKey)
	}, pb.Stage_STAGE_UNDOING)
}
