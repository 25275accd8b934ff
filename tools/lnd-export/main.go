// Command picket-lnd-export reads an LND node for `picket import`. See docs/operating/moving-in.md.
package main

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) -I ../../crates/import/proto --go_out=module=picket/tools/lnd-export:. export.proto"

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/jessevdk/go-flags"
	"google.golang.org/protobuf/proto"

	"picket/tools/lnd-export/pb"
)

const usage = `[OPTIONS] VERB

On a running LND:
  census   Says what can move to Picket. It changes nothing, and needs only readonly.macaroon
  stamp    Adds an invoice to LND, by which any copy of its database can be told

"picket import" runs the other verbs: keys, history, state, receipt, mark, finish and undo.
Options that LND has too are read from lnd.conf. Repeat those that LND gets on its command line.`

// Nothing is ever cancelled: each verb is safe to kill and to repeat.
var ctx = context.Background()

// A verb that answers a request from LND's database.
type verb struct {
	answer func(*node, *pb.Request, io.Writer) error
	writes bool
	// These need LND stopped. Those that end a move do not, since a marked LND that is restarted answers for a moment.
	leadsToMark bool
	// What these read never changes.
	takesACopy bool
}

var verbs = map[string]verb{
	"keys":    {answer: sealed(writeKeys), takesACopy: true},
	"history": {answer: sealed(writeHistory), takesACopy: true},
	"state":   {answer: sealed(writeState), leadsToMark: true},
	"receipt": {answer: writeReceipt},
	"mark":    {answer: withReceipt(mark), writes: true, leadsToMark: true},
	"finish":  {answer: withReceipt(finish), writes: true},
	"undo":    {answer: withReceipt(undo), writes: true},
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("picket-lnd-export: ")
	if err := run(os.Args[1:], os.Stdin, os.Stdout); flags.WroteHelp(err) {
		fmt.Println(err)
	} else if err != nil {
		log.Fatal(err)
	}
}

func run(arguments []string, in io.Reader, out io.Writer) (err error) {
	options, name, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	switch name {
	case "census":
		return runCensus(options, out)
	case "stamp":
		return runStamp(options, out)
	}
	verb, known := verbs[name]
	if !known {
		return fmt.Errorf("there is no verb %q; see --help", name)
	}
	request, err := readRequest(in)
	if err != nil {
		return err
	}
	if !verb.takesACopy {
		turn, err := takeTurn(options)
		if err != nil {
			return err
		}
		defer turn.Close()
	}
	if verb.leadsToMark {
		if err := requireStopped(options); err != nil {
			return err
		}
	}
	node, err := openNode(options, verb.writes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.close()) }()
	if isKnown := name != "keys" || len(request.NodeId) > 0; isKnown && string(request.NodeId) != string(node.id()) {
		return fmt.Errorf("this is the database of node %x, and Picket asked for %x", node.id(), request.NodeId)
	}
	if !verb.takesACopy {
		if err := node.requireOriginal(options, verb.leadsToMark); err != nil {
			return err
		}
	}
	return verb.answer(node, request, out)
}

func readRequest(in io.Reader) (*pb.Request, error) {
	encoded, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	request := &pb.Request{}
	if proto.Unmarshal(encoded, request) != nil || len(request.ClusterId) == 0 {
		return nil, errors.New("the standard input holds no request; let `picket import` run this verb")
	}
	return request, nil
}
