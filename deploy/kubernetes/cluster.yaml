# Gives each pod the name POD.nodes.torpor.svc. Nodes need each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: torpor
  ports:
    - { name: grpc, port: 7400 }
    - { name: peer, port: 7401 }
    - { name: http, port: 7402 }
---
# The endpoint for applications: stores.torpor.svc:7400.
apiVersion: v1
kind: Service
metadata:
  name: stores
spec:
  selector:
    app.kubernetes.io/name: torpor
    app.kubernetes.io/component: store
  ports:
    - { name: grpc, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: torpor
      app.kubernetes.io/component: store
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: placement
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: torpor
      app.kubernetes.io/component: placement
