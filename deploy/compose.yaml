# Three nodes on one machine, to try tidelog. They have no TLS and no credentials. See docs/deploying.md.
#
#   scripts/package image
#   cd deploy
#   podman-compose up -d                   # or: docker compose up -d
#   podman exec log-1 tidelog init         # once
#
# The dashboard and the Kinesis API are then at http://127.0.0.1:7451, and Kafka at 127.0.0.1:9092.
# tidelog's own clients dial the nodes by name, so they must run on this file's network.

x-node: &node
  image: localhost/tidelog
  restart: unless-stopped
  ulimits:
    nofile: { soft: 16384, hard: 16384 }
  environment:
    TIDELOG_LISTEN: 0.0.0.0:7450
    TIDELOG_HTTP: 0.0.0.0:7451
    TIDELOG_KAFKA: 0.0.0.0:9092
    TIDELOG_SEEDS: log-1:7450,log-2:7450,log-3:7450
    TIDELOG_INSECURE: "true"
    # For the command line, inside a container.
    TIDELOG_CLUSTER: log-1:7450,log-2:7450,log-3:7450

services:
  log-1:
    <<: *node
    container_name: log-1
    command: [node, --advertise=log-1:7450, --zone=a, --kafka-advertise=127.0.0.1:9092]
    ports: ["127.0.0.1:7451:7451", "127.0.0.1:9092:9092"]
    volumes: ["log-1:/var/lib/tidelog", "log-1-run:/run/tidelog"]
  log-2:
    <<: *node
    container_name: log-2
    command: [node, --advertise=log-2:7450, --zone=b, --kafka-advertise=127.0.0.1:9093]
    ports: ["127.0.0.1:7452:7451", "127.0.0.1:9093:9092"]
    volumes: ["log-2:/var/lib/tidelog", "log-2-run:/run/tidelog"]
  log-3:
    <<: *node
    container_name: log-3
    command: [node, --advertise=log-3:7450, --zone=c, --kafka-advertise=127.0.0.1:9094]
    ports: ["127.0.0.1:7453:7451", "127.0.0.1:9094:9092"]
    volumes: ["log-3:/var/lib/tidelog", "log-3-run:/run/tidelog"]

volumes:
  log-1:
  log-2:
  log-3:
  # Each holds the count of writes that tells a restart from a disk that has gone back. Never back these up.
  log-1-run:
  log-2-run:
  log-3-run:
