# A secured cluster in three zones. Change the three `topology.kubernetes.io/zone` values and the image. See docs/kubernetes.md.

apiVersion: v1
kind: List
items:
  # Nodes must find each other before any is ready.
  - apiVersion: v1
    kind: Service
    metadata: { name: nodes, namespace: tidelog }
    spec:
      clusterIP: None
      publishNotReadyAddresses: true
      selector: { app: tidelog }
      ports:
        - { name: native, port: 7450 }
        - { name: https, port: 7451 }
        - { name: kafka, port: 9092 }

  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: { name: nodes, namespace: tidelog }
    spec:
      maxUnavailable: 1
      selector: { matchLabels: { app: tidelog } }

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: { name: log-a, namespace: tidelog }
    spec:
      <<: &set
        replicas: 1
        serviceName: nodes
        podManagementPolicy: Parallel
        # Otherwise all three zones would be restarted at once.
        updateStrategy: { type: OnDelete }
        volumeClaimTemplates:
          - metadata: { name: data }
            spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
      selector: { matchLabels: &a { app: tidelog, zone: a } }
      template:
        metadata: { labels: *a }
        spec:
          nodeSelector: { topology.kubernetes.io/zone: eu-west-1a }
          <<: &pod
            automountServiceAccountToken: false
            enableServiceLinks: false
            terminationGracePeriodSeconds: 10
            # Nodes cannot tell that two pods share a machine.
            affinity:
              podAntiAffinity:
                requiredDuringSchedulingIgnoredDuringExecution:
                  - { labelSelector: { matchLabels: { app: tidelog } }, topologyKey: kubernetes.io/hostname }
            # A change of owner at each start would make the node check every file again.
            securityContext: { runAsNonRoot: true, fsGroup: 7450, fsGroupChangePolicy: OnRootMismatch, seccompProfile: { type: RuntimeDefault } }
            volumes:
              - { name: identities, secret: { secretName: identities, defaultMode: 0440 } }
              - { name: run, emptyDir: { medium: Memory } }
            containers:
              - name: node
                image: localhost/tidelog
                args:
                  - node
                  - --dir=/var/lib/tidelog/data
                  - --run-dir=/run/tidelog/node
                  - --identity=/etc/tidelog/node-$(POD).nodes.tidelog.svc.toml
                  - --zone=$(ZONE)
                  - --listen=0.0.0.0:7450
                  - --http=0.0.0.0:7451
                  - --kafka=0.0.0.0:9092
                  - --advertise=$(POD).nodes.tidelog.svc:7450
                  - --seeds=log-a-0.nodes.tidelog.svc:7450,log-b-0.nodes.tidelog.svc:7450,log-c-0.nodes.tidelog.svc:7450
                  - --memory=2GiB
                  - --log-format=json
                env:
                  - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
                  - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['zone']" } } }
                ports:
                  - { name: native, containerPort: 7450 }
                  - { name: https, containerPort: 7451 }
                  - { name: kafka, containerPort: 9092 }
                # A limit on CPU would pause the node, which its peers take for a fault.
                resources: { requests: { cpu: "2", memory: 3Gi }, limits: { memory: 3Gi } }
                securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
                volumeMounts:
                  - { name: data, mountPath: /var/lib/tidelog }
                  - { name: run, mountPath: /run/tidelog }
                  - { name: identities, mountPath: /etc/tidelog, readOnly: true }
                startupProbe: { httpGet: &alive { path: /healthz, port: https, scheme: HTTPS }, periodSeconds: 2, failureThreshold: 900 }
                livenessProbe: { httpGet: *alive, timeoutSeconds: 5, periodSeconds: 10, failureThreshold: 12 }
                readinessProbe: { httpGet: { path: /readyz, port: https, scheme: HTTPS }, timeoutSeconds: 5, periodSeconds: 5 }

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: { name: log-b, namespace: tidelog }
    spec:
      <<: *set
      selector: { matchLabels: &b { app: tidelog, zone: b } }
      template:
        metadata: { labels: *b }
        spec: { <<: *pod, nodeSelector: { topology.kubernetes.io/zone: eu-west-1b } }

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: { name: log-c, namespace: tidelog }
    spec:
      <<: *set
      selector: { matchLabels: &c { app: tidelog, zone: c } }
      template:
        metadata: { labels: *c }
        spec: { <<: *pod, nodeSelector: { topology.kubernetes.io/zone: eu-west-1c } }
