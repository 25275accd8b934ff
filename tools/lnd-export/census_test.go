package main

import (
	"context"
	"encoding/json"
	"os"
	"path"
	"testing"

	"github.com/btcsuite/btcd/chaincfg"
	"github.com/lightningnetwork/lnd/lnrpc"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// An LND that gives the answers in testdata, and fails any other call.
type script struct{ grpc.ClientConnInterface }

func (script) Invoke(_ context.Context, method string, _, answer any, _ ...grpc.CallOption) error {
	var answers map[string]json.RawMessage
	if err := json.Unmarshal(must(os.ReadFile("testdata/answers.json")), &answers); err != nil {
		return err
	}
	return protojson.Unmarshal(answers[path.Base(method)], answer.(proto.Message))
}

func TestTheCensusNamesWhatMustCloseItsCostAndWhatChanges(t *testing.T) {
	a := must(ask(script{}))
	require.Equal(t, string(must(os.ReadFile("testdata/report.txt"))), a.report(must(a.census(&chaincfg.MainNetParams))))
}

func TestACensusReplacesOnlyACensus(t *testing.T) {
	census, file := must(readCensus(fixtures+"hub.census")), t.TempDir()+"/census"
	for range 2 {
		require.NoError(t, writeCensus(file, census))
	}
	require.True(t, proto.Equal(census, must(readCensus(file))))
	require.NoError(t, os.WriteFile(file, []byte("a password"), 0o600))
	require.ErrorContains(t, writeCensus(file, census), "not replaced")
}

// The same LND at another version. It counts the calls that it gets.
type release struct {
	script
	version string
	calls   int
}

func (r *release) Invoke(ctx context.Context, method string, in, answer any, _ ...grpc.CallOption) error {
	r.calls++
	err := r.script.Invoke(ctx, method, in, answer)
	if info, isInfo := answer.(*lnrpc.GetInfoResponse); isInfo {
		info.Version = r.version
	}
	return err
}

// Its other calls may differ in another release, and their failure must not hide the reason.
func TestAnotherReleaseOfLndGetsNoCensusAndIsToldToCloseNothing(t *testing.T) {
	for version, advice := range map[string]string{
		"0.22.0-beta commit=v0.22.0-beta": "Do not downgrade",
		"0.21.99-beta":                    "Do not downgrade",
		"0.210.0-beta":                    "Do not downgrade",
		"1.21.0":                          "Do not downgrade",
		"":                                "Do not downgrade",
		"0.20.1-beta":                     "Upgrade it to 0.21, and no further",
	} {
		lnd := &release{version: version}
		_, err := ask(lnd)
		require.ErrorContains(t, err, "cannot move to Picket", version)
		require.ErrorContains(t, err, "close no channel", version)
		require.ErrorContains(t, err, advice, version)
		require.Equal(t, 1, lnd.calls)
	}
	_, err := ask(&release{version: "0.21.0-beta.rc1 commit=v0.21.0-beta.rc1"})
	require.NoError(t, err)
}
