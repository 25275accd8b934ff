package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/lightningnetwork/lnd/lncfg"
	"github.com/lightningnetwork/lnd/lnrpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
)

const callTimeout = 5 * time.Minute

func dial(address string) (net.Conn, error) {
	limited, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return lncfg.ClientAddressDialer(defaultRPCPort)(limited, address)
}

// Connects to a running LND. `macaroon` is the least of LND's own that will do.
func connect(o *options, macaroon string) (*grpc.ClientConn, error) {
	// Each of LND's certificates has this name, whichever address it listens on.
	tls, err := credentials.NewClientTLSFromFile(o.TLSCert, "localhost")
	if err != nil {
		return nil, fmt.Errorf("reading LND's certificate: %w", err)
	}
	headers := metadata.MD{}
	if !o.NoMacaroons {
		secret, err := os.ReadFile(expand(o.Macaroon, o.chainDir(), macaroon))
		if err != nil {
			return nil, fmt.Errorf("reading the macaroon: %w", err)
		}
		headers.Set("macaroon", hex.EncodeToString(secret))
	}
	call := func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		limited, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, headers), callTimeout)
		defer cancel()
		if err := invoke(limited, method, in, out, conn, grpc.MaxCallRecvMsgSize(lnrpc.MaxGrpcMsgSize)); err != nil {
			return fmt.Errorf("asking LND at %s for %s: %w", o.RPCServer, method, err)
		}
		return nil
	}
	return grpc.NewClient("passthrough:///localhost", grpc.WithTransportCredentials(tls), grpc.WithUnaryInterceptor(call),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return dial(o.RPCServer) }))
}
