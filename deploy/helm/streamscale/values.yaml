# Required.
image: ""              # built from the Dockerfile, plus the libraries that your jobs import
metadata: ""           # etcd://HOST:PORT,HOST:PORT[/NAMESPACE], or etcds:// for TLS
store: ""              # s3://BUCKET/PREFIX
credentialsSecret: ""  # a Secret with the files of `streamscale certificates`
nodeCredentialsSecret: ""  # one with those of `streamscale token node`, which agents and coordinators then get instead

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
  # These fit a machine with 2 vCPUs, 4 GiB and a 20 GiB disk, which is the default of an EKS node group.
  slots: 1  # cores
  memoryMb: 2048  # for the workers; the pod gets 18% more, so that the agent ends a worker before the kernel ends the pod
  diskMb: 10240
  # Kubernetes' syntax. File sources and sinks need a ReadWriteMany volume.
  volumes: []
  volumeMounts: []
  zones: []  # values of topology.kubernetes.io/zone to spread agents over; without any, the scheduler chooses
  port: 7342
  workerPorts: 7400-8399
  terminationGracePeriodSeconds: 120  # the agent drains for at most 5 s less
  extraArgs: []
  nodeSelector: {}
  tolerations: []
