apiVersion: v2
name: streamscale
description: A streamscale cluster whose controller creates and deletes one agent pod for each node
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.27.0-0"
