{{- range $role := list "controller" "coordinator" "agent" }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  annotations: {{ toJson $.Values.serviceAccountAnnotations }}
{{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name }}-controller
rules:
  - { apiGroups: [""], resources: [pods], verbs: [create, delete, list, watch] }
  - { apiGroups: [""], resources: [podtemplates], resourceNames: [{{ .Release.Name }}-agent], verbs: [get] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name }}-controller
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-controller }
subjects:
  - { kind: ServiceAccount, name: {{ .Release.Name }}-controller, namespace: {{ quote .Release.Namespace }} }
