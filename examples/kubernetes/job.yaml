# UNTESTED: this example has not run on a Kubernetes cluster.
#
#   kubectl create secret generic ltps --from-literal=secret="$(openssl rand -hex 32)"
#   kubectl apply -f job.yaml
#
# The image contains ltps and /app/job.toml, with cluster.worker_count = 48 and
# cluster.shard_count = 6. The volume must support flock. Use a new output directory for each run.
#
# Pod 0 also runs the coordinator. If its replacement has another IP address, the other pods exit
# after cluster.stall_timeout_s, restart, resolve the name again and resume.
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
  template:
    spec:
      subdomain: ltps
      restartPolicy: OnFailure
      terminationGracePeriodSeconds: 120  # SIGTERM saves a checkpoint.
      containers:
        - name: node
          image: registry.example.com/route-ranker:latest
          command:
            - bash
            - -c
            - LTPS_RUN_COORDINATOR=$((JOB_COMPLETION_INDEX == 0)) exec ltps node /app/job.toml
          env:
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
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: ltps}}
        - {name: secret, secret: {secretName: ltps}}
