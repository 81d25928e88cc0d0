{{/* Each template takes a dictionary with the chart's context as "root" and a "role". */}}

{{- define "streamscale.labels" -}}
app.kubernetes.io/name: streamscale
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* Ends inside the container, so that the caller can add its arguments, ports, probes and resources. */}}
{{- define "streamscale.podSpec" -}}
{{- $values := .root.Values -}}
{{- $isController := eq .role "controller" -}}
serviceAccountName: {{ .root.Release.Name }}-{{ .role }}
automountServiceAccountToken: {{ $isController }}
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson (get $values .role).nodeSelector }}
tolerations: {{ toJson (get $values .role).tolerations }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  seccompProfile: { type: RuntimeDefault }
volumes:
  - name: credentials
    secret:
      {{- $clusterSecret := required "set credentialsSecret" $values.credentialsSecret }}
      secretName: {{ ternary $clusterSecret (default $clusterSecret $values.nodeCredentialsSecret) $isController | quote }}
      defaultMode: 0440
  - name: cache
    emptyDir: {}
  {{- range (get $values .role).volumes }}
  - {{ toJson . }}
  {{- end }}
containers:
  - name: {{ .role }}
    image: {{ required "set image" $values.image | quote }}
    command: [streamscale, {{ .role }}, "--id=$(STREAMSCALE_ID)", "--port={{ (get $values .role).port }}"]
    ports:
      - { name: main, containerPort: {{ (get $values .role).port }} }
    securityContext:
      allowPrivilegeEscalation: false
      capabilities: { drop: [ALL] }
    volumeMounts:
      - { name: credentials, mountPath: /etc/streamscale/credentials, readOnly: true }
      - { name: cache, mountPath: /var/cache/streamscale }
      {{- range (get $values .role).volumeMounts }}
      - {{ toJson . }}
      {{- end }}
    {{- with $values.environmentSecret }}
    envFrom:
      - secretRef: { name: {{ quote . }} }
    {{- end }}
    env:
      - name: STREAMSCALE_ID
        valueFrom:
          fieldRef:
            fieldPath: {{ eq .role "agent" | ternary "metadata.labels['streamscale/node-id']" "metadata.name" }}
      - name: STREAMSCALE_ADVERTISE_HOST
        valueFrom: { fieldRef: { fieldPath: status.podIP } }
      # Kubernetes 1.35 and later copy this label from the pod's machine. Without the label, the variable is empty.
      - name: STREAMSCALE_ZONE
        valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
      - { name: STREAMSCALE_BIND_HOST, value: {{ quote $values.bindHost }} }
      - { name: STREAMSCALE_METADATA, value: {{ required "set metadata" $values.metadata | quote }} }
      - { name: STREAMSCALE_STORE, value: {{ required "set store" $values.store | quote }} }
      - { name: STREAMSCALE_CREDENTIALS, value: /etc/streamscale/credentials }
    {{- range $probe, $failureThreshold := dict "readinessProbe" 3 "livenessProbe" 12 }}
    {{ $probe }}:
      {{- if $isController }}
      httpGet: { path: /healthz, port: main, scheme: HTTPS }
      {{- else }}
      tcpSocket: { port: main }
      {{- end }}
      periodSeconds: 5
      timeoutSeconds: 5
      failureThreshold: {{ $failureThreshold }}
    {{- end }}
{{- end }}

{{- define "streamscale.nodeSizeArguments" -}}
- --node-slots={{ int .slots }}
- --node-memory-mb={{ int .memoryMb }}
- --node-disk-mb={{ int .diskMb }}
{{- end }}
