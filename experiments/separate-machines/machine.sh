#!/bin/bash
# One machine's share of a run on separate machines. Start all at about the same time.
#
#   machine.sh host N              starts host N, in place of the last run's
#   machine.sh part N/OF ADDRESS   plays that part of the peers from this machine's address.
#                                  Part 1 also serves the chain, and has host 3 take over.
#
# KIT has `picket`, `picket-lab`, and the folder `cluster` from `picket init --data-dir data`.
# CHAIN is the IP:PORT that was given to it. WORK is emptied, and RESULTS gets logs and reports.
# A part also needs WORKLOAD. With `default_limits` there, set SHIPPED_LIMITS for the hosts.
# NODE_CORES, such as 0-1, keeps the instances to those cores.
set -eu
export PATH=$KIT:$PATH:/usr/sbin
ulimit -n "$(ulimit -Hn)"
[ ! -e "$WORK/pids" ] || xargs -r -I{} kill -KILL -- -{} <"$WORK/pids" 2>/dev/null || true
sleep 2
rm -rf "$WORK"
mkdir -p "$WORK" "$RESULTS"
cp -r "$KIT/cluster" "$WORK/cluster"
chmod -R go= "$WORK/cluster"

serve() {
    setsid "${@:2}" >"$RESULTS/$1.log" 2>&1 &
    echo $! >>"$WORK/pids"
}

if [ "$1" = host ]; then
    config=$WORK/cluster/host-$2/picket.toml
    [ -n "${SHIPPED_LIMITS:-}" ] || sed -i '/^\[channels\]/a confirmations = 3\
contest_delay_blocks = 144\
max_htlcs = 483\
max_dust_sat = 500_000\
max_dust_and_fee_sat = 2_000_000\
max_unclaimable_sat = 2_100_000_000_000_000\
max_undefended_sat = 2_100_000_000_000_000' "$config"
    picket store init --config "$config" >/dev/null
    serve store picket store --config "$config"
    serve node ${NODE_CORES:+taskset -c "$NODE_CORES"} picket node --config "$config"
    exit
fi

number=${2%/*}
if [ "$number" = 1 ]; then
    serve chain picket-lab chain --listen "$CHAIN"
    until picket handover --to 3 --config "$WORK/cluster/host-1/picket.toml"; do sleep 1; done
else
    sleep 8
fi
# A part follows the log at the member that the first host's file names. Both standbys share that.
[ $((number % 2)) = 1 ] || cp "$WORK"/cluster/host-2/* "$WORK/cluster/host-1"
picket-lab run "$WORKLOAD" --part "$2" --report "$RESULTS/part-$number.json" \
    --attach "$WORK/cluster" --chain "$CHAIN" --peers-address "$3"
