# Required.
image: ""              # built from the Dockerfile, plus the libraries that your jobs import
metadata: ""           # etcd://HOST:PORT,HOST:PORT[/NAMESPACE], or etcds:// for TLS
store: ""              # s3://BUCKET/PREFIX
credentialsSecret: ""  # a Secret with the files of `streamscale certificates`

environmentSecret: ""  # a Secret whose keys become variables of every role, such as AWS_* and STREAMSCALE_ETCD_*
imagePullSecrets: []
serviceAccountAnnotations: {}
bindHost: 0.0.0.0

controller:
  replicas: 2
  port: 7340
  maxNodes: 100
  nodeStartupSeconds: 60  # from creating a pod until it runs, with the time to add a machine
  extraArgs: []
  resources:
    requests: { cpu: 500m, memory: 1Gi }
  nodeSelector: {}
  tolerations: []

coordinator:
  replicas: 2
  port: 7341
  extraArgs: []
  resources:
    requests: { cpu: "1", memory: 1Gi }
  nodeSelector: {}
  tolerations: []

agent:
  slots: 4  # cores
  memoryMb: 8192
  diskMb: 32768
  port: 7342
  workerPorts: 7400-8399
  terminationGracePeriodSeconds: 120  # the agent drains for at most 5 s less
  extraArgs: []
  nodeSelector: {}
  tolerations: []
