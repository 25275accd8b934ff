package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/btcsuite/btcd/btcutil"
	"github.com/btcsuite/btcd/chaincfg"
	"github.com/jessevdk/go-flags"
	"github.com/lightningnetwork/lnd/lncfg"
)

const defaultRPCPort = "10009"

// The groups have LND's names, which are the sections of lnd.conf.
type options struct {
	LndDir       string   `long:"lnddir" description:"LND's folder (default: ~/.lnd)"`
	ConfigFile   string   `long:"configfile" description:"LND's configuration (default: lnd.conf in its folder)"`
	DataDir      string   `long:"datadir" description:"LND's data (default: data in its folder)"`
	PasswordFile string   `long:"wallet-unlock-password-file" description:"A file with the wallet's password"`
	RPCListen    []string `long:"rpclisten" hidden:"true"`
	RPCServer    string   `long:"rpcserver" description:"LND's gRPC address (default: its first rpclisten)"`
	TLSCert      string   `long:"tlscertpath" description:"census, stamp: LND's certificate (default: tls.cert in its folder)"`
	Macaroon     string   `long:"macaroonpath" description:"census, stamp: the macaroon (default: readonly.macaroon, invoice.macaroon)"`
	NoMacaroons  bool     `long:"no-macaroons" description:"census, stamp: LND asks for no macaroon"`
	Census       string   `long:"census" description:"The file that census writes, and stamp reads"`
	OnlyDatabase bool     `long:"only-database" description:"Vouch that LND can be started on no other database. It serves to commit or undo, never to mark"`

	Bitcoin struct {
		Mainnet  bool `long:"mainnet"`
		Testnet  bool `long:"testnet"`
		Testnet4 bool `long:"testnet4"`
		Signet   bool `long:"signet"`
		Regtest  bool `long:"regtest"`
	} `group:"Bitcoin" namespace:"bitcoin"`
	Cluster struct {
		ElectionPrefix string `long:"etcd-election-prefix" description:"Where in etcd LND and its standbys elect their leader"`
	} `group:"cluster" namespace:"cluster"`
	DB *lncfg.DB `group:"db" namespace:"db"`

	network *chaincfg.Params
}

// Also returns the verb.
func parseOptions(arguments []string) (*options, string, error) {
	o := &options{LndDir: btcutil.AppDataDir("lnd", false), DB: lncfg.DefaultDB()}
	o.Cluster.ElectionPrefix = lncfg.DefaultEtcdElectionPrefix
	parser := flags.NewParser(o, flags.HelpFlag)
	parser.Usage = usage
	rest, err := parser.ParseArgs(arguments)
	if err != nil {
		return nil, "", err
	}
	if len(rest) != 1 {
		return nil, "", errors.New("give one verb; see --help")
	}
	file := expand(o.ConfigFile, o.LndDir, lncfg.DefaultConfigFilename)
	err = flags.NewIniParser(flags.NewParser(o, flags.IgnoreUnknown)).ParseFile(file)
	if err != nil && (o.ConfigFile != "" || !errors.Is(err, fs.ErrNotExist)) {
		return nil, "", fmt.Errorf("reading LND's configuration: %w", err)
	}
	// The command line overrides the file.
	if _, err := flags.NewParser(o, flags.None).ParseArgs(arguments); err != nil {
		return nil, "", err
	}
	o.DataDir = expand(o.DataDir, o.LndDir, "data")
	o.TLSCert = expand(o.TLSCert, o.LndDir, "tls.cert")
	o.RPCServer = cmp.Or(o.RPCServer, cmp.Or(o.RPCListen...), "localhost:"+defaultRPCPort)
	return o, rest[0], errors.Join(o.chooseNetwork(file), o.DB.Validate())
}

// The path that was given, or else that of `name` in `folder`.
func expand(given, folder, name string) string {
	return lncfg.CleanAndExpandPath(cmp.Or(given, filepath.Join(folder, name)))
}

func (o *options) chooseNetwork(file string) error {
	count := 0
	for network, isChosen := range map[*chaincfg.Params]bool{
		&chaincfg.MainNetParams:       o.Bitcoin.Mainnet,
		&chaincfg.TestNet3Params:      o.Bitcoin.Testnet,
		&chaincfg.TestNet4Params:      o.Bitcoin.Testnet4,
		&chaincfg.SigNetParams:        o.Bitcoin.Signet,
		&chaincfg.RegressionNetParams: o.Bitcoin.Regtest,
	} {
		if isChosen {
			o.network = network
			count++
		}
	}
	if count != 1 {
		return fmt.Errorf("%s and the command line name %d networks; give --lnddir, or one option such as --bitcoin.mainnet", file, count)
	}
	return nil
}

func (o *options) graphDir() string {
	return filepath.Join(o.DataDir, "graph", lncfg.NormalizeNetwork(o.network.Name))
}

func (o *options) chainDir() string {
	return filepath.Join(o.DataDir, "chain", "bitcoin", lncfg.NormalizeNetwork(o.network.Name))
}
