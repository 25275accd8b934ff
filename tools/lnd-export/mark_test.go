package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lightningnetwork/lnd/channeldb"
	"github.com/lightningnetwork/lnd/kvdb"
	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

var errKilled = errors.New("killed")

var changes = map[string]func(*node, *pb.Request) error{"mark": mark, "finish": finish, "undo": undo}

// Lets some writes through, and calls `then` before the next.
type interrupted struct {
	kvdb.Backend
	writes int
	then   func() error
}

func (i *interrupted) Update(write func(kvdb.RwTx) error, reset func()) error {
	if i.writes--; i.writes == -1 {
		if err := i.then(); err != nil {
			return err
		}
	}
	return i.Backend.Update(write, reset)
}

func (h *hub) change(n *node, verb string) error {
	request := proto.Clone(h.request).(*pb.Request)
	request.Permit = []byte(verb)
	return changes[verb](n, request)
}

// Returns whether the verb ended first.
func (h *hub) killAfter(writes int, verb string) (hasEnded bool) {
	h.withNode(func(n *node) {
		n.writable = &interrupted{n.writable, writes, func() error { return errKilled }}
		err := h.change(n, verb)
		if hasEnded = err == nil; !hasEnded {
			require.ErrorIs(h, err, errKilled)
		}
	})
	return hasEnded
}

// Whether LND would start. If it would, no channel may be fenced.
func (h *hub) lndStarts() bool {
	err := h.asLnd(func(db *channeldb.DB, _ *channeldb.OpenChannel) error {
		require.Empty(h, must(db.ChannelStateDB().FetchWaitingCloseChannels()))
		return nil
	})
	if err != nil {
		require.ErrorContains(h, err, "this node has moved to Picket")
	}
	return err == nil
}

func TestAnUndoRestoresEveryByteAndAFinalMarkStays(t *testing.T) {
	onEachBackend(t, func(h *hub) {
		before := h.contents()
		marked := h.receipt("mark")
		require.Equal(h, pb.Stage_STAGE_MARKED, marked.Stage)
		require.Equal(h, h.request.Digest, marked.Digest)
		require.False(h, h.lndStarts())
		for range 2 {
			require.Equal(h, pb.Stage_STAGE_UNMARKED, h.receipt("undo").Stage)
		}
		require.Equal(h, before, h.contents())
		h.refuses("finish", "not marked")

		h.request.Attempt = []byte("second")
		h.receipt("mark")
		for _, verb := range []string{"finish", "finish", "mark"} {
			require.Equal(h, pb.Stage_STAGE_FINAL, h.receipt(verb).Stage)
		}
		h.refuses("undo", "the mark is final")
		require.False(h, h.lndStarts())
		require.Equal(h, h.request.Digest, endOf(h.export("state")).Digest)
	})
}

func TestAKillAfterEachWriteLeavesBothWaysOpen(t *testing.T) {
	t.Parallel()
	h := newHub(t)
	require.NoError(t, h.asLnd(func(_ *channeldb.DB, c *channeldb.OpenChannel) (err error) {
		for range fencesPerTransaction {
			err = errors.Join(err, twin(func(*channeldb.OpenChannel) {})(c))
		}
		return err
	}))
	h.request.Digest = endOf(h.export("state")).Digest
	before, writes := h.contents(), 0
	for ; !h.killAfter(writes, "mark"); writes++ {
		require.Equal(t, writes == 0, h.lndStarts())
		h.refuses("finish", "not")
		h.receipt("undo")
		require.Equal(t, before, h.contents())

		h.killAfter(writes, "mark")
		require.Equal(t, h.request.Digest, h.receipt("mark").Digest)
		h.withNode(func(n *node) { require.Empty(t, must(n.db.ChannelStateDB().FetchAllOpenChannels())) })

		require.False(t, h.killAfter(writes, "undo"))
		require.False(t, h.lndStarts())
		if writes > 0 {
			h.refuses("finish", "being removed")
			h.refuses("mark", "being removed")
		}
		h.receipt("undo")
		require.Equal(t, before, h.contents())
	}
	require.Equal(t, 4, writes)
}

func TestAnotherCommandBetweenAnyTwoWritesNeverLetsBothAct(t *testing.T) {
	for _, pair := range [][2]string{{"undo", "finish"}, {"finish", "undo"}, {"mark", "undo"}} {
		for writes := range 3 {
			t.Run(fmt.Sprint(pair, writes), func(t *testing.T) {
				t.Parallel()
				h, succeeded := newHub(t), map[string]bool{}
				if pair[0] != "mark" {
					h.receipt("mark")
				}
				h.withNode(func(n *node) {
					n.writable = &interrupted{n.writable, writes, func() error {
						succeeded[pair[1]] = h.change(n, pair[1]) == nil
						return nil
					}}
					succeeded[pair[0]] = h.change(n, pair[0]) == nil
				})
				// An undo that comes before the tombstone finds nothing, and can be repeated.
				if pair[0] == "mark" && writes == 0 {
					succeeded["mark"] = h.receipt("undo").Stage != pb.Stage_STAGE_UNMARKED
				}
				require.NotEqual(t, succeeded[pair[0]], succeeded[pair[1]])
				require.Equal(t, succeeded["undo"], h.lndStarts())
				require.Equal(t, succeeded["finish"], h.receipt("receipt").Stage == pb.Stage_STAGE_FINAL)
			})
		}
	}
}

func TestOnlyTheMarksOwnAttemptAndPermitsChangeIt(t *testing.T) {
	h := newHub(t)
	h.request.Digest[0]++
	h.refuses("mark", "changed since they were proved")
	h.request.Digest[0]--
	h.receipt("mark")
	before := h.contents()
	for _, field := range [][]byte{h.request.Attempt, h.request.ClusterId} {
		field[0]++
		for verb := range changes {
			h.refuses(verb, "another import")
		}
		require.Equal(t, "first", string(h.receipt("receipt").Attempt))
		field[0]--
	}
	for verb, others := range map[string][]byte{"finish": undoPermit, "undo": finishPermit} {
		h.request.Permit = others
		h.refuses(verb, "permit")
	}
	require.Equal(t, before, h.contents())
}

// Only bbolt has a lock, and LND's API may be out of reach.
func TestAnLndThatStillRunsIsFencedAndItsLastUpdateLeavesOnlyTheUndo(t *testing.T) {
	h := newHub(t)
	h.moveTo(lncfg.SqliteBackend)
	require.NoError(t, h.asLnd(func(_ *channeldb.DB, c *channeldb.OpenChannel) error {
		advance := func() error {
			next := c.LocalCommitment
			next.CommitHeight++
			_, err := c.UpdateCommitment(&next, nil)
			return err
		}
		h.withNode(func(n *node) {
			n.writable = &interrupted{n.writable, 1, advance}
			require.ErrorContains(t, h.change(n, "mark"), "changed since they were proved")
		})
		require.ErrorIs(t, advance(), channeldb.ErrChanBorked)
		require.ErrorIs(t, c.AppendRemoteCommitChain(&channeldb.CommitDiff{}), channeldb.ErrChanBorked)
		return nil
	}))
	h.refuses("finish", "not complete")
	h.receipt("undo")
	require.True(t, h.lndStarts())
}
