# A static pod for one node of any role. docs/deployment.md has the steps.
apiVersion: v1
kind: Pod
metadata:
  name: kshard
  namespace: kube-system
  labels: {component: kshard, tier: control-plane}
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  # The node itself ends a graceful stop after 60 seconds.
  terminationGracePeriodSeconds: 75
  containers:
    - name: kshard
      image: localhost/kshard:local
      env:
        # The id of this machine's node in the cluster file.
        - {name: NODE_ID, value: "1"}
      args:
        - node
        - --cluster-file=/etc/kshard/cluster.yaml
        - --id=$(NODE_ID)
        - --data-dir=/var/lib/kshard/$(NODE_ID)
        - --memory-limit=4GiB
        - --cert-file=/etc/kshard/pki/node-$(NODE_ID).crt
        - --key-file=/etc/kshard/pki/node-$(NODE_ID).key
        - --trusted-ca-file=/etc/kshard/pki/ca.crt
        - --peer-cert-file=/etc/kshard/pki/node-$(NODE_ID).crt
        - --peer-key-file=/etc/kshard/pki/node-$(NODE_ID).key
        - --peer-trusted-ca-file=/etc/kshard/pki/ca.crt
      resources:
        requests: {cpu: "1", memory: 4Gi}
      # The probes use the node's metrics_address. A starting node may wait for other nodes without a
      # timeout, so only a stalled event loop (/livez) restarts it.
      startupProbe:
        httpGet: {scheme: HTTPS, host: 127.0.0.1, port: 2381, path: /livez}
        timeoutSeconds: 5
        failureThreshold: 60
      livenessProbe:
        httpGet: {scheme: HTTPS, host: 127.0.0.1, port: 2381, path: /livez}
        timeoutSeconds: 5
        failureThreshold: 8
      readinessProbe:
        httpGet: {scheme: HTTPS, host: 127.0.0.1, port: 2381, path: /readyz}
        timeoutSeconds: 5
      securityContext:
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
        readOnlyRootFilesystem: true
        seccompProfile: {type: RuntimeDefault}
      volumeMounts:
        - {name: configuration, mountPath: /etc/kshard, readOnly: true}
        - {name: data, mountPath: /var/lib/kshard}
        # The boot record must outlast the pod; see docs/recovery.md#restarted-machines.
        - {name: shared-memory, mountPath: /dev/shm}
  volumes:
    - name: shared-memory
      hostPath: {path: /dev/shm/kshard-pod, type: DirectoryOrCreate}
    - name: configuration
      hostPath: {path: /etc/kshard, type: Directory}
    - name: data
      hostPath: {path: /var/lib/kshard, type: DirectoryOrCreate}
