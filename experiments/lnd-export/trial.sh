#!/bin/bash
# Usage: unshare -n ./trial.sh bolt|sqlite|sqlite-native|postgres|postgres-native|etcd NEW_FOLDER
set -euo pipefail
kind=$1 dir=$2 here=$(dirname "$(realpath "$0")")
mkdir "$dir"; cd "$dir"; ip link set lo up
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
trap 'echo "FAILED at line $LINENO"' ERR
declare -A port=([a]=1 [hub]=2 [b]=3) pid id
soon() { for _ in {1..90}; do "$@" >last 2>&1 && return; sleep .5; done; cat last; return 1; }
btc() { bitcoin-cli -regtest -rpcuser=u -rpcpassword=p "$@"; }
mine() { btc generatetodescriptor "$1" 'raw(51)' >/dev/null; }
cli() { lncli -n regtest --lnddir "$1" --no-macaroons --rpcserver "127.0.0.1:1000${port[$1]}" "${@:2}"; }
is() { cli "$1" "$2" | jq -e "$3"; }
invoice() { cli "$1" addinvoice "$2" | jq -r .payment_request; }
pay() { cli "$1" payinvoice -f --json "$(invoice "$2" "$3")"; }
tool() { lnd-export --lnddir hub "${db[@]}" "$@"; }
run() {
  local program=("$LND"); [[ $1 != hub ]] || program=(lnd "${db[@]}")
  exec "${program[@]}" --lnddir "$1" --noseedbackup --no-macaroons --norest --nobootstrap --trickledelay 50 \
    --listen "127.0.0.1:900${port[$1]}" --rpclisten "127.0.0.1:1000${port[$1]}" --maxpendingchannels 5 --maxbackoff 1s \
    --bitcoin.regtest --bitcoin.node bitcoind --bitcoind.rpchost 127.0.0.1:18443 --bitcoind.rpcuser u --bitcoind.rpcpass p \
    --bitcoind.rpcpolling --bitcoind.blockpollinginterval 300ms >"$1.log" 2>&1
}
start() { run "$1" & pid[$1]=$!; }
stop() { kill "${pid[hub]}"; wait "${pid[hub]}" || true; }
quiet() { soon is hub listchannels 'all(.channels[]; .pending_htlcs == [])'; sleep 2; }

db=(--db.backend "${kind%-native}" --db.bolt.dbtimeout 1s)
[[ $kind != *-native ]] || db+=(--db.use-native-sql)
case $kind in
postgres*)
  install -d -o postgres pg; as=(setpriv --reuid postgres --regid postgres --clear-groups)
  "${as[@]}" initdb -N -A trust pg >/dev/null
  "${as[@]}" postgres -D pg -k '' -h 127.0.0.1 >pg.log 2>&1 &
  soon pg_isready -h 127.0.0.1
  db+=(--db.postgres.dsn 'postgres://postgres@127.0.0.1/postgres?sslmode=disable') ;;
etcd)
  etcd --data-dir etcd --max-txn-ops 16384 >etcd.log 2>&1 &
  db+=(--db.etcd.host 127.0.0.1:2379 --db.etcd.disabletls) ;;
esac
bitcoind -regtest -datadir=. -listen=0 -connect=0 -txindex -rpcuser=u -rpcpassword=p >/dev/null &
soon mine 1
for n in a hub b; do start $n; done
for n in a hub b; do soon is $n getinfo .synced_to_chain; id[$n]=$(cli $n getinfo | jq -r .identity_pubkey); done
for n in a hub; do btc generatetoaddress 4 "$(cli $n newaddress p2wkh | jq -r .address)" >/dev/null; done
mine 100
for n in a hub b; do soon is $n getinfo '.synced_to_chain and .block_height == 109'; done
soon cli a connect "${id[hub]}@127.0.0.1:9002"; soon cli hub connect "${id[b]}@127.0.0.1:9003"
soon cli a openchannel "${id[hub]}" 5000000 1000000
soon cli hub openchannel --remote_csv_delay 201 --min_htlc_msat 777 --remote_reserve_sats 55555 \
  --remote_max_value_in_flight_msat 3000000000 "${id[b]}" 4000000 1000000
soon cli hub openchannel --private "${id[b]}" 100000; doomed=$(jq -r .funding_txid last)
mine 6; soon is hub listchannels '[.channels[] | select(.active)] | length == 3'
soon cli hub closechannel --chan_point "$(cli hub listchannels | jq -r '.channels[].channel_point' | grep "$doomed")"
soon cli hub updatechanpolicy --base_fee_msat 1234 --fee_rate_ppm 567 --time_lock_delta 88
soon pay a b 20000
payers=()
for amount in 100 20001 20002 20003; do
  pay a b $amount >/dev/null & payers+=($!)
done
wait "${payers[@]}"; soon pay b a 7000
for amount in 3000 3001 3002; do soon pay hub b $amount; done
soon cli hub openchannel --private "${id[b]}" 200000
mine 6; soon is hub listchannels '[.channels[] | select(.active)] | length == 3'
soon is hub closedchannels '.channels | length == 1'

if tool tombstone 2>mark.log; then
  soon pay a b 4000; tool unmark; echo "a running LND takes the tombstone, and goes on forwarding"
else
  grep -q timeout mark.log; echo "a running LND's lock refuses the mark"
fi
quiet
{ cli hub getinfo; cli hub listchannels; cli hub listpayments; cli hub feereport; } | jq -s add >census.json
stop
tool export >export.json
python3 "$here/prove.py" export.json census.json
jq -e '.channels[] | select(.capacity == 4000000) | [.remote.delay, .remote.reserve, .local.htlc_minimum, .local.max_in_flight]
  == [201, 55555, 777, 3000000000]' export.json >/dev/null
echo "each limit is on the side that it was asked for"

tool mark; start hub
soon grep 'tombstone reads: moved to Picket' hub.log
if wait "${pid[hub]}"; then false; fi
echo "marked: LND exits with an error"
tool export | cmp - export.json; echo "marked: a second export has the same bytes"
tool unmark; start hub
soon is hub listchannels '[.channels[] | select(.active)] | length == 3'
soon pay a b 5000; echo "unmarked: LND forwards, with all 3 channels active"
quiet; stop
python3 "$here/prove.py" export.json census.json >/dev/null; echo "the export is now stale, and still passes every proof"
tool export >later.json
if cmp -s later.json export.json; then false; fi
[[ $kind != bolt ]] || python3 "$here/prove.py" export.json census.json damage

active() { soon is hub listchannels '[.channels[] | select(.active)] | length == 3'; }
start hub; active; hash=$(printf %064d 1)
held=$(cli b addholdinvoice "$hash" 6000 | jq -r .payment_request)
soon pay a b 1000; cli a payinvoice -f "$held" >/dev/null 2>&1 &
soon is b listinvoices 'any(.invoices[]; .state == "ACCEPTED")'; stop
for verb in export mark; do
  if tool $verb >refusal.log 2>&1; then false; fi
  grep -q 'channel .*: it has pending HTLCs' refusal.log
done
echo "a pending HTLC is refused by name"
start hub; active; cli b cancelinvoice "$hash" >/dev/null; soon pay a b 1000; quiet
[[ $kind != bolt ]] || { stop; echo done; exit; }

tool mark; tool export >before.json
if cli a payinvoice -f "$(invoice b 4000)" >fenced.log 2>&1; then touch forwarded; fi &
soon grep -q 'cannot mutate borked channel' hub.log; sleep 3; [[ ! -e forwarded ]]
for funding in $(jq -r '.channels[].funding' before.json); do
  if cli hub closechannel --force --chan_point "$funding" >>close.log 2>&1; then false; fi
done
tool export | cmp - before.json; [[ $(btc getrawmempool | jq length) == 0 ]]
echo "fenced while running: LND advances no channel, and refuses each force close"
stop; tool unmark; start hub; active; soon pay a b 5000
echo "unmarked: LND forwards again"; stop; echo done
