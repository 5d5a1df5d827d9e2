# Three zones, each with a placement member and a store. See docs/packaging.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: torpor
resources:
  - cluster.yaml
  - zones/a
  - zones/b
  - zones/c
images:
  - name: torpor
    newName: registry.example.com/torpor
    newTag: 0.5.0
