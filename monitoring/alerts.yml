# Prometheus rules for one Picket cluster, scraped as the job "picket" from port 9736 of each host.
# With the package, run each `picket` below as `sudo -u picket picket`, on any host that is up.
groups:
  - name: picket
    rules:
      - alert: PicketNoActiveInstance
        expr: max(picket_active) == 0 or absent(picket_active)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: >-
            No host is active, or Prometheus reaches none, so nothing is forwarded or claimed on chain. Run
            `sudo systemctl start picket-store picket-node` on each host, and then `picket status`, which gives
            the reason. Never start a host from a backup or a snapshot.
      - alert: PicketQuorumLost
        expr: max(picket_quorum_lost) == 1 and max(picket_active) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: >-
            Too few of the store's machines work, so the node is offline. Bring back every machine that
            `picket store status` shows as missing, on its own disk and never from a backup or a snapshot, and
            run `sudo systemctl start picket-store picket-node` there. The node then resumes by itself.
          pending: >-
            {{ with query "max(picket_last_known_htlcs)" }}Last known: {{ . | first | value }} HTLCs were pending.
            {{- with query "min(picket_last_known_blocks_left < Inf)" }} The nearest deadline is
            {{ . | first | value }} blocks away, at about ten minutes each. That may be reckoned from the time,
            so leave a margin.{{ end }} `picket status` says how old this is.
            {{ else }}No host can tell what is pending, so assume that a deadline is near.{{ end }}
      - alert: PicketOfflineNearDeadline
        expr: min(picket_last_known_blocks_left) <= 12 and max(picket_active) == 0
        labels: { severity: critical }
        annotations:
          summary: >-
            The node has no quorum, and by its last known state can lose an HTLC in {{ $value }} blocks. Bring
            the missing machines back now. `picket status` says how much is pending. Only if you cannot, and know
            the fact that `picket store status` asks for, run the `picket store confirm` that it names. Waiting
            risks those HTLCs, but a false word can lose whole channels.
      - alert: PicketStopped
        expr: max(picket_stopped) == 1
        labels: { severity: critical }
        annotations:
          summary: >-
            The cluster is stopped, and does not watch the chain. `picket status` gives the nearest
            HTLC deadline. Run `picket start --receipt FILE`.
      - alert: PicketStoppedNearDeadline
        expr: min(picket_stopped_blocks_left) <= 12
        labels: { severity: critical }
        annotations:
          summary: The stopped cluster misses an HTLC's deadline in {{ $value }} blocks. Run `picket start --receipt FILE` now.
      - alert: PicketNeedsOperator
        expr: picket_alerts > 0 or (picket_active == 1 unless picket_alerts)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A deadline, the wallet or the history waits on you, or the active does not say. `picket status` says what to do.
      - alert: PicketPeerCheated
        expr: picket_cheats > 0
        labels: { severity: critical }
        annotations:
          summary: >-
            A peer has broadcast a revoked commitment, and the node takes that channel's money by itself. Keep the
            node and its bitcoinds running, and do not run `picket stop`. If `picket status` shows a REASON for the
            active, mend that first. `picket channels --pending` lists the channel as `breach_close`, until its
            claims are settled and this alert ends. Close that peer's other channels with `picket close`.
      - alert: PicketChannelForceClosed
        expr: picket_closes_forced_by_us + picket_closes_forced_by_peers > 0
        labels: { severity: warning }
        annotations:
          summary: The last 6 blocks have {{ $value }} forced closes. `picket channels --pending` says by whom, and when the money returns. One needs nothing, but many at once point to a fault of the node.
      - alert: PicketSpendingLoosened
        expr: picket_spending_requests > 0
        labels: { severity: critical }
        annotations:
          summary: Somebody has asked to loosen the spending policy. If `picket spending requests` is news to you, a token is stolen. See 'If a token is stolen' in the manual.
      - alert: PicketSpendingNearLimit
        expr: picket_spending_used_percent >= 80
        labels: { severity: warning }
        annotations:
          summary: Callers have used {{ $value }}% of the spending limit. `picket actions` says who. If it was none of yours, a token is stolen.
      - alert: PicketChainUnhealthy
        expr: picket_chain_healthy == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No bitcoind answers and is up to date, so nothing is forwarded or claimed. Start those that `picket status` names. The node resumes once one has caught up.
      - alert: PicketChainSourceFailing
        expr: picket_chain_source_faults > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A call keeps failing at a chain source of {{ $labels.instance }}, and a claim may need it. Start or mend the bitcoind that `picket status` names."
      - alert: PicketActiveUnhealthy
        expr: picket_unhealthy * picket_active > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The active fails at its work. Mend what `picket status` names. If a standby's REASON is empty, run `picket handover`.
      - alert: PicketEntryDark
        expr: picket_entry_dark == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Peers' packets enter at no host, so only peers that can be dialled are served. Read `picket entry`.
      - alert: PicketEntryMoveSlow
        expr: picket_entry_moving_seconds > 10 or increase(picket_entry_slow_moves_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The routed address has taken over 10 s to move. Read the log of the host that asked for it.
      - alert: PicketEntryHostUnfit
        expr: max(picket_entry_unfit_hosts) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Peers cannot enter at some host. Start `picket-node` there or open the tunnel's port, as `picket status` says.
      - alert: PicketUnfenced
        expr: picket_unfenced == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks its packet filter, or is allowed to. Mend what `picket status` names, and restart `picket-node` there."
      - alert: PicketInputSetAside
        expr: max_over_time(picket_inputs_set_aside[20m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has set aside a peer, a chain source, a closed channel or a call that keeps crashing it. `picket status` names it. See 'Repeated crashes' in the runbooks."
      - alert: PicketHistoryLost
        expr: max(picket_history_lost) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Part of the history is on no host. The log names the files. Put a copy of them back on any host.
      - alert: PicketStoreFilling
        expr: picket_store_size_bytes / picket_store_quota_bytes > 0.8
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The store on {{ $labels.instance }} is near its quota, where work stops. Start any host that is down, and raise `store.quota_mb`.
      - alert: PicketStoreAwaitsDiskConfirmation
        expr: picket_store_awaits_disk_confirmation == 1
        labels: { severity: critical }
        annotations:
          summary: >-
            The store waits for a missing host. Bring it back. Only if that host is powered off, and you know
            that the disk of {{ $labels.instance }} was not restored, replaced or rolled back, run
            `picket store confirm disk-not-restored` there. A false word can lose whole channels. See
            "Confirm a fact" in the runbooks.
      - alert: PicketStoreAwaitsWitness
        expr: picket_store_awaits_witness == 1
        labels: { severity: critical }
        annotations:
          summary: >-
            The store waits for a missing host. Bring it back. Only if that host is powered off and stays off, run
            `picket store confirm witness-is-off` on {{ $labels.instance }}. A false word can lose whole
            channels. See "Confirm a fact" in the runbooks.
      - alert: PicketStoreDataMissing
        expr: picket_store_data_missing == 1
        labels: { severity: critical }
        annotations:
          summary: The node is offline, since the disks that answer may lack committed writes. Bring back the missing machine or the original volumes, never a backup. Read `picket store status`.
      - alert: PicketStoreMembersDiffer
        expr: picket_store_differs == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Two store members hold different states. Bring back the host that `picket store status` shows as missing, whose copy decides.
      - alert: PicketStoreDiskDamaged
        expr: picket_store_set_aside == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} set a damaged store aside. Check its disk. Delete store/damaged only while the node works."
      - alert: PicketHostSealed
        expr: picket_sealed == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot unseal its seed, so it cannot take over. Its log says why. Restart no other host until the key can be had."
      - alert: PicketStandbyMissing
        expr: sum(picket_standby * (1 - picket_unhealthy)) < 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Fewer than two standbys are ready. Mend the REASON in `picket status`, or start the services on a host that is down.
      - alert: PicketStoreDegraded
        expr: max(picket_store_hosts_voting) < 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A host's store member does not vote. Without arbiters, losing another stops the node. Start or replace the one that `picket store status` names, and restart no other machine meanwhile.
      - alert: PicketArbiterMissing
        expr: max(picket_arbiters_voting) < max(picket_arbiters)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An arbiter does not vote, so two more failures would stop the node. Start or replace the one that `picket store status` names.
      - alert: PicketStoreLinkDown
        expr: >-
          max(picket_store_unheard + picket_arbiters_cut_off) > 0
          and max(picket_store_hosts_voting) == 3 and max(picket_arbiters_voting) == max(picket_arbiters)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Two store members that are up do not hear each other. Mend the link between those that `picket store status` names, and restart no machine meanwhile.
      - alert: PicketArbiterWaits
        expr: max(picket_arbiters_waiting) > 0
        labels: { severity: critical }
        annotations:
          summary: An arbiter waits for a missing machine or an operator. Bring back the machine that `picket store status` names.
      - alert: PicketArbiterDiskDamaged
        expr: max(picket_arbiters_set_aside) > 0
        labels: { severity: warning }
        annotations:
          summary: An arbiter set a damaged store aside. `picket store status` names it. Check its disk.
      - alert: PicketStandbyLagging
        expr: picket_lag_batches > 1000
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is behind the log, so its takeover would be slow. Check its CPU, disk and network."
      - alert: PicketHostCutOff
        expr: picket_eligible == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches no peer or no chain source. Check its routes and firewall."
      - alert: PicketHistoryIncomplete
        expr: picket_history_missing + picket_history_unwritable > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks part of the history. Wait while it copies, or mend its disk if `picket status` says so. Keep the other hosts' disks."
      - alert: PicketFoldingStalled
        expr: >-
          picket_history_unfolded_segments > 64 and picket_history_folded_segments > 0
          and changes(picket_history_folded_segments[1h]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The history is not being folded, so starts and queries get slower. Bring back any host that is away. `picket status` gives each host's reason.
      - alert: PicketHistoryNotDeposited
        expr: max(picket_history_undeposited) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An arbiter does not keep the history that a host lacks. Bring that host back, or give the arbiter room.
      - alert: PicketDiskFilling
        expr: picket_disk_full_seconds < 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The history will fill the disk of {{ $labels.instance }} within two weeks. Enlarge it, and delete nothing in node/history."
      - alert: PicketHostFilesIgnored
        expr: picket_warnings > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A setting or token in the files on {{ $labels.instance }} is not the cluster's, or it cannot save its mark or backup. Correct the file that `picket status` names."
      - alert: PicketTowerBehind
        expr: max(picket_towers_behind) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A tower could leave a cheat unpunished. `picket status` says which, and why. Mend it before you stop the node.
      - alert: PicketLogLinesLost
        expr: increase(picket_log_lines_lost_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The log of {{ $labels.instance }} is stalled, or its disk is full. Check journald and /var/log there."
      - alert: PicketFlapping
        expr: max(picket_epoch) - min_over_time(max(picket_epoch > 0)[15m:15s]) > 4
        labels: { severity: warning }
        annotations:
          summary: Over four takeovers in 15 minutes. `picket history` gives their causes. Stop `picket-node` on a host that keeps failing.
      - alert: PicketSlowCommits
        expr: rate(picket_commit_seconds_total[5m]) / rate(picket_commits_total[5m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Commits take over 100 ms. Look at the store's disks and the network between hosts.
      - alert: PicketManyChannelsInactive
        expr: picket_active_channels / picket_channels < 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Fewer than half of the channels can forward. Read `picket peers`, and check from outside that the addresses in `picket id` answer.
