{{- range $role := list "controller" "coordinator" }}
{{- $context := dict "root" $ "role" $role }}
{{- $values := get $.Values $role }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  replicas: {{ $values.replicas }}
  selector:
    matchLabels: {{- include "streamscale.labels" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "streamscale.labels" $context | nindent 8 }}
    spec:
      # As a spread constraint, this would disable the one below on machines without a zone.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector:
                  matchLabels: {{- include "streamscale.labels" $context | nindent 20 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "streamscale.labels" $context | nindent 14 }}
      {{- include "streamscale.podSpec" $context | nindent 6 }}
          resources: {{ toJson $values.resources }}
          args:
            {{- if eq $role "controller" }}
            - --pod-template={{ $.Release.Name }}-agent
            - --max-nodes={{ $values.maxNodes }}
            - --node-startup-s={{ $values.nodeStartupSeconds }}
            {{- with $.Values.agent.zones }}
            - --node-zones={{ join "," . }}
            {{- end }}
            {{- include "streamscale.nodeSizeArguments" $.Values.agent | nindent 12 }}
            {{- end }}
            {{- range $values.extraArgs }}
            - {{ quote . }}
            {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "streamscale.labels" $context | nindent 6 }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-controller
spec:
  selector: {{- include "streamscale.labels" (dict "root" . "role" "controller") | nindent 4 }}
  ports:
    - { name: https, port: {{ .Values.controller.port }}, targetPort: main }
