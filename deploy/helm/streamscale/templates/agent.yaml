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
        resources:
          # A CPU limit would throttle the workers' I/O threads.
          requests: { cpu: {{ int .slots }}, memory: {{ int .memoryMb }}Mi, ephemeral-storage: {{ int .diskMb }}Mi }
          limits: { memory: {{ int .memoryMb }}Mi }
    {{- end }}
