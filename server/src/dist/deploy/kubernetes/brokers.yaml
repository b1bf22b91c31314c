# Apply controllers.yaml first.
apiVersion: v1
kind: ConfigMap
metadata:
  name: towline-broker
data:
  server.properties: |
    config.providers=env
    config.providers.env.class=org.apache.kafka.common.config.provider.EnvVarConfigProvider
    process.roles=broker
    node.id=${env:NODE_ID}
    controller.quorum.voters=1@towline-controller-1.towline-controller:9093,2@towline-controller-2.towline-controller:9093,3@towline-controller-3.towline-controller:9093
    controller.listener.names=CONTROLLER
    listeners=PLAINTEXT://0.0.0.0:9092
    advertised.listeners=PLAINTEXT://${env:POD_NAME}.towline-broker.${env:POD_NAMESPACE}.svc:9092
    broker.rack=${env:ZONE}
    log.dirs=/var/lib/towline/data/log
    towline.http.listener=0.0.0.0:9640
    towline.witness.dir=/var/lib/towline/witness
---
apiVersion: v1
kind: Service
metadata:
  name: towline-broker
spec:
  clusterIP: None
  # Nodes need each other's addresses to become ready.
  publishNotReadyAddresses: true
  selector:
    app: towline-broker
  ports:
    - name: kafka
      port: 9092
    - name: http
      port: 9640
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: towline-broker
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: towline-broker
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: towline-broker
spec:
  serviceName: towline-broker
  replicas: 3
  ordinals:
    start: 101
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app: towline-broker
  template:
    metadata:
      labels:
        app: towline-broker
    spec:
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: towline-broker
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app: towline-broker
      initContainers:
        - name: format
          image: towline:0.5.0
          args: [format, --config, /etc/towline/server.properties, --cluster-id, $(CLUSTER_ID), --ignore-formatted]
          securityContext: &security
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
          env: &environment
            - name: CLUSTER_ID
              valueFrom:
                configMapKeyRef:
                  name: towline-cluster
                  key: id
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            # The PodTopologyLabelsAdmission feature copies this label from the node. Without it, every broker has the same, empty rack.
            - name: ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            - name: NODE_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          volumeMounts: &mounts
            - name: config
              mountPath: /etc/towline
            - name: data
              mountPath: /var/lib/towline/data
            - name: witness
              mountPath: /var/lib/towline/witness
      containers:
        - name: towline
          image: towline:0.5.0
          securityContext: *security
          env: *environment
          volumeMounts: *mounts
          resources:
            limits:
              memory: 4Gi
          startupProbe:
            httpGet:
              path: /live
              port: 9640
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet:
              path: /live
              port: 9640
          readinessProbe:
            httpGet:
              path: /ready
              port: 9640
            periodSeconds: 2
      volumes:
        - name: config
          configMap:
            name: towline-broker
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 100Gi
    # It shows that the data volume was restored, so never back it up or restore it.
    - metadata:
        name: witness
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 1Gi
