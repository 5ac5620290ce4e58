# Five meta nodes, and workers that may come and go. Both keep their data on persistent volumes:
# under disk or memory pressure the kubelet ignores disruption budgets and grace periods, and deletes
# an emptyDir. Set the image, which Containerfile builds, and the sizes. Then:
#
#   dsgd cluster init --directory prod --shared-worker --allowed-root s3://logs s3://models \
#     --meta meta-{0,1,2,3,4}.meta.dsgd.svc
#   kubectl apply -f kubernetes.yaml
#   tar -C prod/config -cf meta.tar meta-{0,1,2,3,4}
#   kubectl -n dsgd create secret generic meta --from-file=meta.tar && rm meta.tar
#   kubectl -n dsgd create secret generic worker --from-file=prod/config/worker-shared
#   kubectl -n dsgd exec -i meta-0 -- dsgd cluster create --cluster /dev/stdin < prod/cluster.json
#
# To upgrade, read the changelog, scale meta and then worker to 0 replicas, and apply the new image.
# Releases refuse each other, so a Deployment of 0.6.0 must be drained before the image changes.
# After scaling the workers down for good, delete the claims that they leave, which have users' data.
# Put any AWS_* variables into a secret named environment. Clients must reach the pods' addresses.
apiVersion: v1
kind: Namespace
metadata: {name: dsgd}
---
apiVersion: v1
kind: Service
metadata: {name: meta, namespace: dsgd}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # A meta node becomes ready only after it has found the others.
  selector: {app: dsgd-meta}
  ports: [{name: peer, port: 7400}, {name: https, port: 7401}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: meta, namespace: dsgd}
spec:
  serviceName: meta
  replicas: 5
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: dsgd-meta}}
  template:
    metadata: {labels: {app: dsgd-meta}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - labelSelector: {matchLabels: {app: dsgd-meta}}
              topologyKey: kubernetes.io/hostname
      initContainers:
        - name: configure
          image: dsgd
          command: ["sh", "-c", "tar -xf /etc/dsgd-secret/meta.tar -C /etc/dsgd --strip-components=1 $POD_NAME"]
          env: [{name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          volumeMounts:
            - {name: secret, mountPath: /etc/dsgd-secret}
            - {name: config, mountPath: /etc/dsgd}
      containers:
        - name: meta
          image: dsgd
          command: ["dsgd", "meta", "--config", "/etc/dsgd/node.json", "--data-directory", "/var/lib/dsgd/data"]
          envFrom: [{secretRef: {name: environment, optional: true}}]
          resources: {requests: {cpu: "2", memory: 4Gi}}
          livenessProbe:
            exec:
              command: ["dsgd", "health", "--config", "/etc/dsgd/node.json"]
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec:
              command: ["dsgd", "health", "--config", "/etc/dsgd/node.json", "--ready"]
            timeoutSeconds: 10
          volumeMounts:
            - {name: config, mountPath: /etc/dsgd}
            - {name: data, mountPath: /var/lib/dsgd}
      volumes:
        - {name: secret, secret: {secretName: meta, defaultMode: 0440}}
        - {name: config, emptyDir: {medium: Memory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
---
apiVersion: v1
kind: Service
metadata: {name: worker, namespace: dsgd}
spec:
  clusterIP: None  # A StatefulSet requires it. Nodes reach the workers by their IP addresses.
  selector: {app: dsgd-worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker, namespace: dsgd}
spec:
  serviceName: worker
  replicas: 6
  podManagementPolicy: Parallel  # An update still stops a worker once the previous one is ready.
  selector: {matchLabels: {app: dsgd-worker}}
  template:
    metadata: {labels: {app: dsgd-worker}}
    spec:
      terminationGracePeriodSeconds: 1800  # A worker exits as soon as it has handed over its data.
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - labelSelector: {matchLabels: {app: dsgd-worker}}
          topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
      containers:
        - name: worker
          image: dsgd
          command: ["dsgd", "worker", "--config", "/etc/dsgd/node.json", "--data-directory", "/var/lib/dsgd/data"]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # The pods of one machine are one failure domain.
            - {name: DSGD_HOST, value: "$(POD_IP)@$(NODE_NAME)"}
          envFrom: [{secretRef: {name: environment, optional: true}}]
          # A worker takes its thread count and its memory limit from these.
          resources: {limits: {cpu: "8", memory: 32Gi}}
          livenessProbe:
            exec:
              command: ["dsgd", "health", "--config", "/etc/dsgd/node.json"]
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec:
              command: ["dsgd", "health", "--config", "/etc/dsgd/node.json", "--ready"]
            timeoutSeconds: 10
          volumeMounts:
            - {name: config, mountPath: /etc/dsgd}
            - {name: data, mountPath: /var/lib/dsgd}
      volumes:
        - {name: config, secret: {secretName: worker, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
---
# With these budgets, the eviction of a machine waits for the readiness of earlier replacements.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: meta, namespace: dsgd}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: dsgd-meta}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker, namespace: dsgd}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: dsgd-worker}}
