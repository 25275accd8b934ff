# Prometheus rules for one Picket cluster, scraped as the job "picket" from port 9736 of each host.
groups:
  - name: picket
    rules:
      - alert: PicketNoActiveInstance
        expr: max(picket_active) == 0 or absent(picket_active)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No instance is forwarding. `picket status` gives the reason.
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
          summary: A peer has broadcast a revoked commitment. The node punishes it, so keep it running. See `picket channels --pending`.
      - alert: PicketChannelForceClosed
        expr: picket_closes_forced_by_us + picket_closes_forced_by_peers > 0
        labels: { severity: warning }
        annotations:
          summary: The last 6 blocks have {{ $value }} forced closes. `picket channels --pending` says by whom, and when the money returns.
      - alert: PicketSpendingLoosened
        expr: picket_spending_requests > 0
        labels: { severity: critical }
        annotations:
          summary: Somebody has asked to loosen the spending policy. If `picket spending requests` is news to you, a token is stolen.
      - alert: PicketSpendingNearLimit
        expr: picket_spending_used_percent >= 80
        labels: { severity: warning }
        annotations:
          summary: Callers have used {{ $value }}% of the spending limit. `picket actions` says who.
      - alert: PicketChainUnhealthy
        expr: picket_chain_healthy == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The chain source is unreachable or behind, so nothing is forwarded or claimed.
      - alert: PicketChainSourceFailing
        expr: picket_chain_source_faults > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A call keeps failing at a chain source of {{ $labels.instance }}, and a claim may need it. `picket status` names it."
      - alert: PicketActiveUnhealthy
        expr: picket_unhealthy * picket_active > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The active fails at its work, and no standby is better. `picket status` says why.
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
          summary: Peers cannot enter at some host. `picket status` says why.
      - alert: PicketUnfenced
        expr: picket_unfenced == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks its packet filter, or is allowed to. `picket status` says why."
      - alert: PicketInputSetAside
        expr: max_over_time(picket_inputs_set_aside[20m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has set aside a peer, a chain source, a closed channel or a call that keeps crashing it."
      - alert: PicketHistoryLost
        expr: max(picket_history_lost) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Part of the history is on no host. Restore its files from a copy.
      - alert: PicketStoreFilling
        expr: picket_store_size_bytes / picket_store_quota_bytes > 0.8
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The store on {{ $labels.instance }} is near its quota, where work stops.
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
          summary: The disks that answer may lack committed writes. Read `picket store status`.
      - alert: PicketStoreMembersDiffer
        expr: picket_store_differs == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Two store members hold different states. The third host must return to decide.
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
          summary: "{{ $labels.instance }} cannot unseal its seed, so it cannot take over."
      - alert: PicketStandbyMissing
        expr: sum(picket_standby * (1 - picket_unhealthy)) < 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Fewer than two standbys are ready.
      - alert: PicketStoreDegraded
        expr: max(picket_store_hosts_voting) < 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A host's store member does not vote. Without arbiters, losing another stops the node.
      - alert: PicketArbiterMissing
        expr: max(picket_arbiters_voting) < max(picket_arbiters)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An arbiter does not vote, so two more failures would stop the node.
      - alert: PicketStoreLinkDown
        expr: >-
          max(picket_store_unheard + picket_arbiters_cut_off) > 0
          and max(picket_store_hosts_voting) == 3 and max(picket_arbiters_voting) == max(picket_arbiters)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Two store members that are up do not hear each other. `picket store status` names them.
      - alert: PicketArbiterWaits
        expr: max(picket_arbiters_waiting) > 0
        labels: { severity: critical }
        annotations:
          summary: An arbiter waits for a missing machine or an operator. Read `picket store status`.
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
          summary: "{{ $labels.instance }} is behind the log, so its takeover would be slow."
      - alert: PicketHostCutOff
        expr: picket_eligible == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches no peer or no chain source."
      - alert: PicketHistoryIncomplete
        expr: picket_history_missing + picket_history_unwritable > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks part of the history. Keep the other hosts' disks."
      - alert: PicketFoldingStalled
        expr: >-
          picket_history_unfolded_segments > 64 and picket_history_folded_segments > 0
          and changes(picket_history_folded_segments[1h]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The history is not being folded, so starts and queries get slower. See `picket status`.
      - alert: PicketHistoryNotDeposited
        expr: max(picket_history_undeposited) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An arbiter does not keep the history that a host lacks. `picket status` says why.
      - alert: PicketDiskFilling
        expr: picket_disk_full_seconds < 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The history will fill the disk of {{ $labels.instance }} within two weeks."
      - alert: PicketHostFilesIgnored
        expr: picket_warnings > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A setting or token in the files on {{ $labels.instance }} is not the cluster's, or it cannot save its mark or backup."
      - alert: PicketTowerBehind
        expr: max(picket_towers_behind) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A tower could leave a cheat unpunished. `picket status` says which, and why.
      - alert: PicketLogLinesLost
        expr: increase(picket_log_lines_lost_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The log of {{ $labels.instance }} is stalled, or its disk is full."
      - alert: PicketFlapping
        expr: max(picket_epoch) - min_over_time(max(picket_epoch > 0)[15m:15s]) > 4
        labels: { severity: warning }
        annotations:
          summary: Over four takeovers in 15 minutes. `picket history` gives their causes.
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
          summary: Fewer than half of the channels can forward.
