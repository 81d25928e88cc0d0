{{- $context := dict "root" . "role" "agent" }}
apiVersion: v1
kind: PodTemplate
metadata:
  name: {{ .Release.Name }}-agent
template:
  metadata:
    labels: {{- include "streamscale.labels" $context | nindent 6 }}
    annotations:
      cluster-autoscaler.kubernetes.io/safe-to-evict: "true"
  spec:
    # The controller replaces a node that has exited.
    restartPolicy: Never
    # The default scheduler spreads pods, which leaves no machine empty.
    affinity:
      podAffinity:
        preferredDuringSchedulingIgnoredDuringExecution:
          - weight: 100
            podAffinityTerm:
              topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "streamscale.labels" $context | nindent 18 }}
    {{- with .Values.agent }}
    terminationGracePeriodSeconds: {{ .terminationGracePeriodSeconds }}
    {{- include "streamscale.podSpec" $context | nindent 4 }}
        args:
          - --data-directory=/var/cache/streamscale
          - --worker-ports={{ .workerPorts }}
          - --drain-timeout-s={{ max 0 (sub .terminationGracePeriodSeconds 5) }}
          {{- include "streamscale.nodeSizeArguments" . | nindent 10 }}
          {{- range .extraArgs }}
          - {{ quote . }}
          {{- end }}
        {{- $memoryMb := div (mul (int .memoryMb) 118) 100 }}
        resources:
          # A CPU limit would throttle the workers' I/O threads.
          requests: { cpu: {{ int .slots }}, memory: {{ $memoryMb }}Mi, ephemeral-storage: {{ int .diskMb }}Mi }
          limits: { memory: {{ $memoryMb }}Mi }
    {{- end }}
