# Three hosts, for Kubernetes 1.29 or later. Read docs/operating/containers.md first.
# Each host is a StatefulSet of its own, so that it is given only its own Secret.
apiVersion: v1
kind: List
items:
  # It gives each host the name host-N-0.hosts.picket.svc.cluster.local. None is ready until they have met.
  - apiVersion: v1
    kind: Service
    metadata: {name: hosts, namespace: picket}
    spec:
      clusterIP: None
      publishNotReadyAddresses: true
      selector: &all {app.kubernetes.io/name: picket}
      ports:
        - {name: health, port: 9736}

  # Any host's relay passes peers on to the active.
  - apiVersion: v1
    kind: Service
    metadata: {name: peers, namespace: picket}
    spec:
      type: LoadBalancer
      externalTrafficPolicy: Local
      selector: *all
      ports:
        - {name: peers, port: 9735}

  - apiVersion: v1
    kind: Service
    metadata: {name: api, namespace: picket}
    spec:
      selector: *all
      ports:
        - {name: api, port: 10009}

  # A pod is ready when it has caught up, so this lets one go only while the others can do without it.
  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: hosts, namespace: picket}
    spec:
      minAvailable: 2
      selector: {matchLabels: *all}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: host-1, namespace: picket}
    spec: &set
      serviceName: hosts
      replicas: 1
      # Automatic updates would restart all three at once, and heed no disruption budget.
      updateStrategy: {type: OnDelete}
      selector: {matchLabels: &host-1 {<<: *all, app.kubernetes.io/instance: host-1}}
      volumeClaimTemplates:
        - metadata: {name: data}
          spec:
            accessModes: [ReadWriteOncePod]
            resources: {requests: {storage: 200Gi}}
        # It must outlive data that is erased or old.
        - metadata: {name: learned}
          spec:
            accessModes: [ReadWriteOncePod]
            resources: {requests: {storage: 1Gi}}
      template:
        metadata:
          labels: *host-1
          annotations: &notes {kubectl.kubernetes.io/default-container: store}
        spec: &pod
          volumes:
            - {name: settings, secret: {secretName: host-1, defaultMode: 0440}}
            - &tun {name: tun, hostPath: {path: /dev/net/tun, type: CharDevice}}
          affinity:
            podAntiAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *all}}
                - {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: *all}}
          automountServiceAccountToken: false
          enableServiceLinks: false
          terminationGracePeriodSeconds: 90
          securityContext:
            runAsUser: 9735
            runAsGroup: 9735
            fsGroup: 9735
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile: {type: RuntimeDefault}
          # As a sidecar, the store's member stops only after the node has handed over.
          initContainers:
            - name: store
              image: &image registry.example.com/picket:0.9.0
              restartPolicy: Always
              command: [picket, store]
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - &settings {name: settings, mountPath: /etc/picket, readOnly: true}
                - &learned {name: learned, mountPath: /etc/picket/learned}
                - &data {name: data, mountPath: /var/lib/picket}
              # A limit on CPU would pause the process, and so end the lease.
              resources: {requests: {cpu: 1, memory: 5Gi}}
              readinessProbe:
                exec:
                  # Only this host's row counts, or one host's loss would take all out of the Services.
                  command:
                    - sh
                    - -c
                    - >-
                      picket store status | grep -E "^${HOSTNAME%-0} .* MB  (leader|voting)"
                      | grep -vE "no quorum|behind|stalled|differs|cut off"
                periodSeconds: 5
                timeoutSeconds: 10
                failureThreshold: 2
          containers:
            - name: node
              image: *image
              # Kubernetes gives capabilities only to root, and `nft` must inherit them.
              command:
                - setpriv
                - --reuid=9735
                - --inh-caps=+net_admin,+net_raw
                - --ambient-caps=+net_admin,+net_raw
                - picket
                - node
              # A pod's address never returns, so the peers that enter there are reset as it stops.
              env: [{name: PICKET_ADDRESS_ENDS, value: "1"}]
              securityContext:
                runAsUser: 0
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL], add: [NET_ADMIN, NET_RAW, SETUID]}
              volumeMounts: [*settings, *learned, *data, {name: tun, mountPath: /dev/net/tun}]
              resources: {requests: {cpu: 2, memory: 4Gi}}
              ports:
                - {name: peers, containerPort: 9735}
                - {name: health, containerPort: 9736}
                - {name: api, containerPort: 10009}
              # There is no liveness probe: each service has a parent that restarts it, and a fault that
              # all hosts share must not end all three parents at once.
              readinessProbe:
                exec:
                  command:
                    - sh
                    - -c
                    - curl -fs "$HOSTNAME:9736/health/standby" || curl -fs "$HOSTNAME:9736/health/active"
                periodSeconds: 2
                timeoutSeconds: 3
                failureThreshold: 2

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: host-2, namespace: picket}
    spec:
      <<: *set
      selector: {matchLabels: &host-2 {<<: *all, app.kubernetes.io/instance: host-2}}
      template:
        metadata: {labels: *host-2, annotations: *notes}
        spec:
          <<: *pod
          volumes: [{name: settings, secret: {secretName: host-2, defaultMode: 0440}}, *tun]

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: host-3, namespace: picket}
    spec:
      <<: *set
      selector: {matchLabels: &host-3 {<<: *all, app.kubernetes.io/instance: host-3}}
      template:
        metadata: {labels: *host-3, annotations: *notes}
        spec:
          <<: *pod
          volumes: [{name: settings, secret: {secretName: host-3, defaultMode: 0440}}, *tun]
