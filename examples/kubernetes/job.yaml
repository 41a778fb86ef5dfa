# For Kubernetes 1.31 or later. The pod's command is tested, but not on a Kubernetes cluster.
#
#   kubectl create secret generic ltps --from-literal=secret="$(openssl rand -hex 32)"
#   kubectl apply -f job.yaml
#
# The image contains ltps and /app/job.toml, with cluster.worker_count = 48 and
# cluster.shard_count = 6. The volume must support flock. Use a new output directory for each run.
#
# Pod 0 also runs the coordinator. If its replacement has another IP address, the other pods
# resolve its name again and continue.
apiVersion: v1
kind: Service
metadata:
  name: ltps
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: ltps
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: ltps
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 100Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: ltps
spec:
  completionMode: Indexed
  completions: 6
  parallelism: 6
  backoffLimit: 24
  # Pod 0 holds the result. A pod that is replaced after the job's end would wait for it forever.
  successPolicy:
    rules: [{succeededIndexes: "0"}]
  podFailurePolicy:
    rules:
      - action: Ignore
        onPodConditions: [{type: DisruptionTarget, status: "True"}]
      # When pod 0 is evicted, it saves and ends the job, and every other pod exits with 143 too.
      - action: Ignore
        onExitCodes: {operator: In, values: [143]}
      # A new pod cannot repair a script's exception, invalid input, divergence or a lost checkpoint.
      - action: FailJob
        onExitCodes: {operator: In, values: [1, 2, 4, 6]}
  template:
    spec:
      subdomain: ltps
      restartPolicy: Never
      terminationGracePeriodSeconds: 120  # SIGTERM saves a checkpoint.
      containers:
        - name: node
          image: registry.example.com/route-ranker:latest
          command:
            - bash
            - -c
            - |
              LTPS_RUN_COORDINATOR=$((JOB_COMPLETION_INDEX == 0)) ltps node &
              trap 'kill -TERM $!' TERM
              while wait $!; exit_code=$?; kill -0 $! 2>/dev/null; do :; done
              exit $((exit_code == 3 ? 0 : exit_code))  # At job.stop_time, the model is exported.
          env:
            - {name: LTPS_JOB, value: /app/job.toml}
            - {name: LTPS_COORDINATOR, value: "ltps-0.ltps:7000"}
            - {name: LTPS_SITE, value: main}
            - {name: LTPS_WORKERS, value: "8"}
            - {name: LTPS_SERVERS, value: "1"}
            - {name: LTPS_SECRET_FILE, value: /etc/ltps/secret}
            - {name: LTPS_OUTPUT_DIRECTORY, value: /data/run-1}
          resources:
            requests: {cpu: "12", memory: 12Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: secret, mountPath: /etc/ltps, readOnly: true}
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: ltps}}
        - {name: secret, secret: {secretName: ltps}}
        # DataLoader processes pass batches through /dev/shm, which has only 64 MiB by default.
        - {name: shared-memory, emptyDir: {medium: Memory}}
