//! A client connects from a new address, although a flood of handshakes overflows the strangers' queue.

use std::{fs, net::Ipv4Addr, process::Command};

use anyhow::Result;
use kestrel_client::{Client, Options};
use kestrel_lab::cluster::{Cluster, TIMEOUT, eventually, kestrel_binary};
use kestrel_types::{Admin, Identity, KeyId, MemberId, MemberKey, Operation, ReplicaId, Seq};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket},
    time::timeout,
};

use crate::{BANK, spec};

const ONLY: ReplicaId = ReplicaId(0);
/// With so few, a replica has 819 handshakes under way, and lets some 640 strangers wait.
const FILES_MAX: usize = 8192;
const FLOOD: u32 = 1000;
const HANDSHAKE_RECORD: u8 = 0x16;

/// The first TLS record that a client with this key sends.
async fn hello(cluster: &Cluster, key: MemberKey) -> Result<Vec<u8>> {
    let (listener, mut profile) =
        (TcpListener::bind("127.0.0.1:0").await?, cluster.profile().clone());
    profile.replicas[0].address = listener.local_addr()?.to_string();
    let _client = Client::new(&profile, key, Options::default())?;
    let (mut stream, mut record) = (listener.accept().await?.0, vec![0; 5]);
    stream.read_exact(&mut record).await?;
    record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
    stream.read_exact(&mut record[5..]).await?;
    Ok(record)
}

/// Each caller has an address of its own. All wait in the kernel's queue, and so arrive at once.
async fn is_answered_in_a_flood(cluster: &Cluster, hello: &[u8]) -> Result<bool> {
    cluster.pause(ONLY);
    let mut streams = Vec::new();
    for nth in 0..=2 * FLOOD {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::from_bits(0x7f42_0001 + nth), 0).into())?;
        let mut stream =
            timeout(TIMEOUT, socket.connect(cluster.addresses(ONLY).clients)).await??;
        stream.write_all(if nth == FLOOD { hello } else { &hello[..1] }).await?;
        streams.push(stream);
    }
    cluster.resume(ONLY);
    let answer = timeout(TIMEOUT, streams[FLOOD as usize].read_u8()).await?;
    Ok(answer.is_ok_and(|byte| byte == HANDSHAKE_RECORD))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_at_a_new_address_is_answered_in_a_flood_from_many() -> Result<()> {
    let cluster = Cluster::init(spec(1))?;
    let (cramped, binary) = (cluster.dir().join("cramped"), kestrel_binary()?);
    let script = format!("#!/bin/sh\nulimit -n {FILES_MAX} && exec '{}' \"$@\"", binary.display());
    fs::write(cluster.dir().join("script"), script)?;
    // A file that this process has written may be open in another test's child, and cannot run.
    Command::new("install").args(["script", "cramped"]).current_dir(cluster.dir()).status()?;
    cluster.install(ONLY, Some(&cramped));
    cluster.start_all()?;
    cluster.ready().await?;
    let first = hello(&cluster, cluster.key(BANK)?).await?;
    assert!(is_answered_in_a_flood(&cluster, &first).await?, "the flood has evicted the member");

    let key = MemberKey {
        identity: Identity { member: BANK, key: KeyId(9) },
        secret: [9; 32],
        signer: None,
    };
    let add = Admin::AddKey { member: BANK, key: key.identity.key, hash: key.hash() };
    _ = cluster.client(MemberId::OPERATOR)?.submit(1, Seq(1), Operation::Admin(add.into())).await?;
    let added = hello(&cluster, key).await?;
    let answered =
        || async { is_answered_in_a_flood(&cluster, &added).await.unwrap().then_some(()) };
    assert!(eventually(answered).await.is_some(), "a key that was added later is not known");
    Ok(())
}
