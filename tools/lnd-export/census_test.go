package main

import (
	"context"
	"encoding/json"
	"os"
	"path"
	"testing"

	"github.com/btcsuite/btcd/chaincfg"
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
