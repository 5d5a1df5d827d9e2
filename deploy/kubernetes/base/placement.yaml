apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: placement
spec:
  serviceName: nodes
  replicas: 1
  podManagementPolicy: Parallel
  # The zones' StatefulSets would otherwise restart their pods at the same time.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: torpor
      app.kubernetes.io/component: placement
  template:
    metadata:
      labels:
        app.kubernetes.io/name: torpor
        app.kubernetes.io/component: placement
    spec:
      automountServiceAccountToken: false
      # A Service named torpor would otherwise define TORPOR_ variables.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: torpor
          image: torpor
          args:
            - placement
            - --data-dir=/data/node
            - --tls-dir=/tls
            - --listen=0.0.0.0:7400
            - --peer-listen=0.0.0.0:7401
            - --http-listen=0.0.0.0:7402
            - --advertise=$(POD_NAME).nodes.torpor.svc
            - --memory=1GiB
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: TORPOR_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['zone']" } }
            - name: TORPOR_ENDPOINTS
              value: "placement-a-0.nodes.torpor.svc:7400,\
                placement-b-0.nodes.torpor.svc:7400,placement-c-0.nodes.torpor.svc:7400"
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7402, path: /readyz }
            periodSeconds: 2
          resources:
            # --memory sizes the caches, and is not a hard limit.
            requests: { cpu: "1", memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: tls, mountPath: /tls, readOnly: true }
      volumes:
        - name: tls
          secret: { secretName: node-tls, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
