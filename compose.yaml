# Seven replicas on one machine, for trials and for members' integration tests. One machine's disk holds the
# whole ledger and every key, so this is not for real money. docs/installing.md says more.
#
#     docker compose up --build --detach
#     docker compose run --rm cli transfer --from 101 --to 201 --amount 2500
#     docker compose exec replica-0 kestrel status
#     docker compose down             # the ledger stays, unless you add --volumes

name: kestrel

x-image: &image
  image: localhost/kestrel
  pull_policy: never
  read_only: true
  security_opt: ["no-new-privileges:true"]

x-operator: &operator
  <<: *image
  cap_drop: [ALL]
  volumes: ["operator:/var/lib/kestrel"]
  environment:
    KESTREL_PROFILE: clearing/cluster.toml

x-replica: &replica
  <<: *image
  cap_drop: [ALL]
  depends_on:
    init: { condition: service_completed_successfully }
  restart: unless-stopped
  # A replica keeps within three quarters of this. With no limit, each would count on the whole machine.
  mem_limit: 4g
  ulimits:
    # A core would hold keys and every balance.
    core: 0

services:
  init:
    <<: *image
    build: .
    # New volumes belong to root.
    user: "0:0"
    entrypoint: [tini, --, sh, /compose/init]
    command:
      - --genesis=/compose/accounts.csv
      - --no-total
      - --hosts=replica-0,replica-1,replica-2,replica-3,replica-4,replica-5,replica-6
    volumes:
      - ./deploy/compose:/compose:ro,z
      - operator:/var/lib/kestrel
      - replica-0:/replicas/replica-0
      - replica-1:/replicas/replica-1
      - replica-2:/replicas/replica-2
      - replica-3:/replicas/replica-3
      - replica-4:/replicas/replica-4
      - replica-5:/replicas/replica-5
      - replica-6:/replicas/replica-6

  replica-0:
    <<: *replica
    volumes: ["replica-0:/var/lib/kestrel", "boot-markers:/dev/shm"]
  replica-1:
    <<: *replica
    volumes: ["replica-1:/var/lib/kestrel", "boot-markers:/dev/shm"]
  replica-2:
    <<: *replica
    volumes: ["replica-2:/var/lib/kestrel", "boot-markers:/dev/shm"]
  replica-3:
    <<: *replica
    volumes: ["replica-3:/var/lib/kestrel", "boot-markers:/dev/shm"]
  replica-4:
    <<: *replica
    volumes: ["replica-4:/var/lib/kestrel", "boot-markers:/dev/shm"]
  replica-5:
    <<: *replica
    volumes: ["replica-5:/var/lib/kestrel", "boot-markers:/dev/shm"]
  replica-6:
    <<: *replica
    volumes: ["replica-6:/var/lib/kestrel", "boot-markers:/dev/shm"]

  bootstrap:
    <<: *operator
    depends_on: [replica-0, replica-1, replica-2, replica-3, replica-4, replica-5, replica-6]
    entrypoint: [tini, --, sh, -c]
    command: ["[ ! -e clearing/bootstrap.key ] || exec kestrel bootstrap --dir clearing"]

  cli:
    <<: *operator
    profiles: [cli]
    command: [--help]

volumes:
  operator:
  replica-0:
  replica-1:
  replica-2:
  replica-3:
  replica-4:
  replica-5:
  replica-6:
  # A container's own /dev/shm is new at each start, so each restart would count as a reboot. This memory
  # lasts for as long as any replica runs.
  boot-markers:
    driver_opts: { type: tmpfs, device: tmpfs, o: "size=16m,uid=7400,gid=7400,mode=0700" }
