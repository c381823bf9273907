# The image of every Kestrel command. By default it runs the replica whose directory is mounted at
# /var/lib/kestrel. docs/installing.md says how to use it, and how far it has been tested.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin kestrel

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates tini \
    && rm -rf /var/lib/apt/lists/* \
    && groupadd --gid 7400 kestrel \
    && useradd --uid 7400 --gid kestrel --home-dir /var/lib/kestrel --shell /usr/sbin/nologin kestrel \
    && install -d -m 700 -o kestrel -g kestrel /var/lib/kestrel
COPY --from=build /source/target/release/kestrel /usr/local/bin/kestrel
USER 7400:7400
WORKDIR /var/lib/kestrel
ENV KESTREL_CONFIG=/var/lib/kestrel/replica.toml
# The kernel gives process 1 only the signals that it handles, and most commands handle none.
ENTRYPOINT ["tini", "--", "kestrel"]
CMD ["start"]
