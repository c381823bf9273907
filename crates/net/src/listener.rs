//! Accepts connections on any of the three ports, on a budget.
//!
//! A connection that has sent nothing costs only its file descriptor, so anyone can open tens of
//! thousands a second. Those wait in a queue, apart from handshakes. One that has spoken
//! waits there too until the CPU budget can afford its handshake. Handshakes begin a few at a time,
//! between the steps of those that have begun, so a flood of either kind leaves a genuine caller the
//! few round trips that it needs to show who it is.
//!
//! Accepting never waits for room, since the queue would then stand in the kernel, which cannot tell one
//! caller from another. A full queue evicts from whoever has the most in it. [`KnownAddresses`] have a
//! queue of their own, in which all the addresses of one member count as one. What a member has
//! no room for there waits with the others. The [`Backlog`] deals with an address that dials faster than
//! its connections can be evicted.
//!
//! A caller at any other address leaves the strangers' queue if its first bytes hold one of the
//! [`KnownTokens`]. It then waits in a third, from which nobody is evicted. Tokens can be replayed, which
//! is why they take no room from known addresses.
//!
//! A connection whose handshake has begun has a second to show who it is. Until the oldest has had
//! that, a full port lets no other begin, so no number of addresses can turn it over any faster.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kestrel_types::HelloToken;
use parking_lot::Mutex;
use rustix::net::RecvFlags;
use socket2::SockRef;
use tokio::{io::Interest, net::TcpStream, sync::Semaphore};

use crate::{
    backlog::Backlog,
    budget::{ConnectionHandle, CpuBudget, Slot, Slots},
    tcp,
    usage::{Party, Resource, Usage},
};

/// Enough for all the clients of a replica that has failed to connect to this one at once.
const HANDSHAKE_BURST: Duration = Duration::from_millis(250);
/// New connections that may queue for the CPU budget at once. A handshake that has begun waits behind
/// no more of them, which is some milliseconds.
const HANDSHAKE_QUEUE_PLACES: usize = 64;
/// Several for each member that we design for.
const KNOWN_ADDRESSES_MAX: usize = 1 << 16;
/// Three round trips across the world.
const FAIR_CHANCE: Duration = Duration::from_secs(1);
/// A party's share of a queue is one in this many.
const SILENT_SHARES: usize = 64;
/// All addresses whose keys were revoked count as this one, so that a thief cannot take its victim's share.
const REVOKED: Party = Party::Address(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
/// A caller sends only its ClientHello before it is answered. One that waits with more than this unread,
/// in bytes or in the kernel's buffers for them, is closed: thousands could otherwise fill the memory
/// that all TCP sockets share.
const UNREAD_BYTES_MAX: u64 = 8 << 10;
const UNREAD_BUFFERS_MAX: usize = 32 << 10;
const UNREAD_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// In a queue that is longer, a caller is also checked as soon as it speaks.
const UNCHECKED_QUEUE_MAX: usize = 128;
/// Several times the ClientHello of a caller that sends a token.
const HELLO_BYTES_MAX: usize = 2 << 10;
const OVERFULL: &str = "sent_too_much";
const HUNG_UP: &str = "hung_up_early";

/// Turns true once a key is revoked.
pub type Revocation = tokio::sync::watch::Receiver<bool>;

/// A port, and what its connections may cost before they have shown who they are.
pub struct Listener {
    /// The socket that is listened on.
    pub socket: std::net::TcpListener,
    limits: Limits,
    /// It is for the port to fill these, since only it can tell when a caller is no stranger.
    pub strangers: Slots,
    /// For handshakes.
    pub cpu: Arc<CpuBudget>,
    accepting: CpuBudget,
    /// Where charges and refusals are recorded.
    pub usage: Usage,
    /// See [`KnownAddresses`].
    pub known: KnownAddresses,
    /// See [`KnownTokens`].
    pub tokens: KnownTokens,
}

/// The tokens of all who may use a port, and whose share of the queue each takes. Clones share the set.
#[derive(Clone, Default)]
pub struct KnownTokens(Arc<Mutex<HashMap<HelloToken, Party>>>);

impl KnownTokens {
    /// Forgets all tokens but these.
    pub fn replace(&self, tokens: impl IntoIterator<Item = (HelloToken, Party)>) {
        *self.0.lock() = tokens.into_iter().collect();
    }

    /// Whose token is in the bytes that a caller has sent. It leaves them unread.
    fn party_of(&self, stream: &TcpStream) -> Option<Party> {
        let mut hello = [0; HELLO_BYTES_MAX];
        let (len, _) = rustix::net::recv(stream, &mut hello, RecvFlags::PEEK).ok()?;
        let token = HelloToken::find(&hello[..len])?;
        self.0.lock().get(&token).copied()
    }
}

/// The addresses from which somebody has proved who it is, and those of the peers. Clones share the set.
#[derive(Clone, Default)]
pub struct KnownAddresses(Arc<Mutex<HashMap<Party, Proof>>>);

/// Who has proved itself from an address.
#[derive(Clone)]
pub struct Proof {
    /// The member or the peer.
    pub party: Party,
    /// That of a member's key. A peer has none.
    pub revocation: Option<Revocation>,
}

impl Proof {
    fn stands(&self) -> bool {
        self.revocation.as_ref().is_none_or(|is_revoked| !*is_revoked.borrow())
    }
}

impl KnownAddresses {
    /// The first proof counts until it is revoked, so that a flood from one address is one party's.
    pub fn add(&self, address: IpAddr, proof: Proof) {
        let (address, mut known) = (Party::Address(address).canonical(), self.0.lock());
        if known.get(&address).is_some_and(Proof::stands) {
            return;
        }
        if known.len() == KNOWN_ADDRESSES_MAX {
            // Only those with the most are forgotten, so one member cannot wipe out the rest.
            let mut counts = HashMap::<Party, usize>::new();
            known.values().for_each(|it| *counts.entry(it.party).or_default() += 1);
            let most = counts.values().max();
            known.retain(|_, it| counts.get(&it.party) < most);
        }
        known.insert(address, proof);
    }

    fn party_at(&self, address: IpAddr) -> Option<Party> {
        let known = self.0.lock();
        let proof = known.get(&Party::Address(address).canonical())?;
        Some(if proof.stands() { proof.party } else { REVOKED })
    }
}

/// How many connections of strangers a port keeps.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Those that have sent nothing, or whose handshake has yet to begin.
    pub silent: usize,
    /// The others.
    pub strangers: usize,
    /// As many of those as honest callers open at once from one address.
    pub strangers_share: usize,
}

impl Limits {
    /// For a port that is open to anyone, in a process that may have this many files open.
    ///
    /// A peer opens a few connections, so a flood is told by its address early.
    pub fn public(files_max: usize) -> Self {
        let strangers = (files_max / 10).min(2048);
        Self {
            silent: (files_max / 6).min(8192),
            strangers,
            strangers_share: strangers.div_ceil(64),
        }
    }

    /// The same, for a port that few have any use for. Where files are scarce, members need them more.
    pub fn for_peers(files_max: usize) -> Self {
        Self::public((files_max / 3).max(files_max.min(4096)))
    }

    /// The most files that its strangers can hold.
    pub fn files(self) -> usize {
        self.silent + self.with_tokens() + self.strangers
    }

    /// How many may await their handshakes, beyond the silent ones, because they have shown a token.
    pub(crate) fn with_tokens(self) -> usize {
        self.silent / 8
    }

    /// The same, where hundreds of members may be behind one address.
    pub fn for_members(files_max: usize) -> Self {
        let public = Self::public(files_max);
        Self { strangers_share: public.strangers / 2, ..public }
    }
}

impl Listener {
    /// Strangers' handshakes may use `cores` in all.
    pub fn new(socket: std::net::TcpListener, limits: Limits, cores: f64, usage: Usage) -> Self {
        tcp::prefer_cubic(&SockRef::from(&socket));
        socket.set_nonblocking(true).expect("a listening socket can be made non-blocking");
        let budget = || CpuBudget::new(cores, HANDSHAKE_BURST);
        Self {
            socket,
            limits,
            strangers: Slots::new(limits.strangers, limits.strangers_share),
            cpu: Arc::new(budget()),
            accepting: budget(),
            usage,
            known: KnownAddresses::default(),
            tokens: KnownTokens::default(),
        }
    }

    /// Calls `serve` for each connection once it has sent something, in a task of its own.
    pub async fn run<F: Future<Output = ()> + Send>(
        self,
        serve: impl Fn(TcpStream, Arc<ConnectionHandle>) -> F + Send + Sync + 'static,
    ) {
        let Self { socket, limits, strangers, cpu, accepting, usage, known, tokens } = self;
        let mut backlog = Backlog::new(socket);
        let for_tokens = Queue::new(limits.with_tokens());
        let handshake_queue =
            Arc::new(HandshakeQueue { cpu, strangers, usage, tokens, for_tokens });
        let [for_known, for_others] = [(); 2].map(|()| Arc::new(Queue::new(limits.silent / 2)));
        let serve = Arc::new(serve);
        // An evicted connection keeps its file until its task has run, and accepting can be faster.
        let files = Arc::new(Semaphore::new(limits.silent + limits.with_tokens()));
        loop {
            let file = files.clone().acquire_owned().await.expect("it is never closed");
            let (stream, address) = match accepting.meter(backlog.accept()).await {
                Ok((stream, address)) => (stream, address.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let party = known.party_at(address).filter(|it| for_known.waiting.has_room_for(*it));
            let is_known = party.is_some();
            let (queue, party) = match party {
                Some(party) => (for_known.clone(), party),
                None => (for_others.clone(), Party::Address(address)),
            };
            let handle = ConnectionHandle::counted_as(party, address);
            let (slot, handshake_queue, serve) =
                (queue.waiting.take(&handle), handshake_queue.clone(), serve.clone());
            tokio::spawn(async move {
                handshake_queue.usage.charge(Party::Address(address), Resource::Connections, 1);
                let passed = handshake_queue.pass(&stream, &handle, &queue, slot, is_known).await;
                drop(file);
                match passed {
                    Ok(()) => {
                        let handle = ConnectionHandle::new(address);
                        if let Some(member @ Party::Member(_)) =
                            handshake_queue.tokens.party_of(&stream)
                        {
                            handle.token.get_or_init(|| member);
                        }
                        // Boxed only now, so that a silent connection does not pay for its size.
                        Box::pin(serve(stream, handle)).await
                    }
                    Err(reason) => handshake_queue.usage.refuse(Party::Address(address), reason),
                }
            });
        }
    }
}

/// The connections that have yet to begin their handshakes, in the order in which they spoke.
struct Queue {
    waiting: Slots,
    /// For its head, which cannot be evicted.
    places: Semaphore,
}

impl Queue {
    /// It leaves some of its files to evicted connections, so that accepting waits for nothing but
    /// their closing.
    fn new(files: usize) -> Self {
        Self {
            waiting: Slots::new(files - files.div_ceil(8), files.div_ceil(SILENT_SHARES)),
            places: Semaphore::new((files / 16).clamp(1, HANDSHAKE_QUEUE_PLACES)),
        }
    }
}

/// Lets the head of each queue begin its handshake.
struct HandshakeQueue {
    cpu: Arc<CpuBudget>,
    strangers: Slots,
    usage: Usage,
    tokens: KnownTokens,
    for_tokens: Queue,
}

impl HandshakeQueue {
    /// Fails if the connection is evicted or hangs up first. So a handshake costs whoever asks for
    /// it at least a socket for as long as the queue lasts.
    async fn pass(
        &self,
        stream: &TcpStream,
        handle: &ConnectionHandle,
        queue: &Queue,
        mut slot: Slot,
        is_known: bool,
    ) -> Result<(), &'static str> {
        let reach_head = async {
            handle.is_silent.store(true, Relaxed);
            stream.peek(&mut [0]).await.ok().filter(|&bytes| bytes == 1).ok_or(HUNG_UP)?;
            handle.is_silent.store(false, Relaxed);
            if queue.waiting.len() > UNCHECKED_QUEUE_MAX && is_overfull(stream) {
                return Err(OVERFULL);
            }
            let mut queue = queue;
            if !is_known
                && let Some(party) = self.tokens.party_of(stream)
                && let Some(better) = self
                    .for_tokens
                    .waiting
                    .try_take(&ConnectionHandle::counted_as(party, handle.address))
            {
                (queue, slot) = (&self.for_tokens, better);
            }
            queue.places.acquire().await.map_err(|_| HUNG_UP)
        };
        let _place = tokio::select! {
            biased;
            place = handle.unless_evicted(reach_head) => place??,
            () = until_overfull(stream) => return Err(OVERFULL),
        };
        // The head of the queue is the oldest, and would be evicted before its turn came.
        drop(slot);
        drop(self.cpu.turn().await);
        // This comes last, or others could take the room while this one waits for its turn.
        self.strangers.until_room(FAIR_CHANCE).await;
        let is_open = stream.ready(Interest::READABLE).await.is_ok_and(|it| !it.is_read_closed());
        (is_open && stream.set_nodelay(true).is_ok()).then_some(()).ok_or(HUNG_UP)
    }
}

async fn until_overfull(stream: &TcpStream) {
    loop {
        tokio::time::sleep(UNREAD_CHECK_INTERVAL).await;
        if is_overfull(stream) {
            return;
        }
    }
}

fn is_overfull(stream: &TcpStream) -> bool {
    rustix::io::ioctl_fionread(stream).is_ok_and(|bytes| bytes > UNREAD_BYTES_MAX)
        || tcp::queued(stream).unread > UNREAD_BUFFERS_MAX
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use kestrel_types::{MemberId, ReplicaId};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpSocket,
        sync::{mpsc, watch},
        time::{sleep, timeout},
    };

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(120);

    fn host(nth: u32) -> IpAddr {
        Ipv4Addr::from_bits(Ipv4Addr::new(127, 66, 0, 1).to_bits() + nth).into()
    }

    fn member(id: u64) -> Proof {
        Proof { party: Party::Member(MemberId(id)), revocation: None }
    }

    async fn speak(from: IpAddr, to: SocketAddr, byte: u8) -> TcpStream {
        say(from, to, &[byte]).await
    }

    async fn say(from: IpAddr, to: SocketAddr, bytes: &[u8]) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        let mut stream = socket.connect(to).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        stream
    }

    /// Each flood has more addresses than its queue has room.
    #[tokio::test]
    async fn a_member_keeps_its_place_in_floods_and_one_that_hangs_up_gets_no_handshake() {
        const FLOOD: u32 = 100;
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::listen(&socket, 1024).unwrap();
        let (port, limits) =
            (socket.local_addr().unwrap(), Limits { silent: 96, strangers: 0, strangers_share: 0 });
        let listener = Listener::new(socket, limits, 1.0, Usage::default());
        (0..FLOOD).for_each(|nth| listener.known.add(host(nth), member(66)));
        (0..16).for_each(|nth| listener.known.add(host(1000 + nth), member(nth.into())));
        let (cpu, (sender, mut served)) = (listener.cpu.clone(), mpsc::unbounded_channel());
        let busy = cpu.exclusive_turn().await;
        tokio::spawn(listener.run(move |mut stream, _| {
            let sender = sender.clone();
            async move { _ = sender.send(stream.read_u8().await.unwrap()) }
        }));
        let flood = async || {
            let mut streams = Vec::new();
            for nth in 0..2 * FLOOD {
                streams.push(speak(host(nth), port, u8::MAX).await);
            }
            streams
        };
        let (_before, mut members) = (flood().await, Vec::new());
        for name in 0..16 {
            members.push(speak(host(1000 + u32::from(name)), port, name).await);
        }
        let _odd_ones = Vec::from_iter(members.into_iter().skip(1).step_by(2));
        let mut after = flood().await;
        let evicted = timeout(TIMEOUT, after[0].read_u8()).await;
        assert!(evicted.expect("accepting goes on while no handshake can begin").is_err());
        // It lets the runtime see the others hang up.
        sleep(Duration::from_millis(10)).await;
        drop(busy);
        let mut names = Vec::new();
        while names.len() < 8 {
            let name = timeout(TIMEOUT, served.recv()).await.expect("no member was evicted");
            names.extend(name.filter(|name| *name != u8::MAX));
        }
        assert!(names.iter().all(|name| name % 2 == 1), "{names:?}");
    }

    /// Strangers make up tokens, and replay one of another member's. Each flood has more addresses than
    /// any queue has room.
    #[tokio::test]
    async fn a_member_with_a_token_keeps_its_place_at_a_new_address_in_a_flood_of_handshakes() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::listen(&socket, 1024).unwrap();
        let (port, limits) =
            (socket.local_addr().unwrap(), Limits { silent: 96, strangers: 0, strangers_share: 0 });
        let listener = Listener::new(socket, limits, 1.0, Usage::default());
        let token = |id: u8| HelloToken::new(&[id; 32], Default::default(), ReplicaId(0));
        listener.tokens.replace([1, 66].map(|id| (token(id), member(id.into()).party)));
        let cpu = listener.cpu.clone();
        let busy = cpu.exclusive_turn().await;
        tokio::spawn(listener.run(|mut stream, _| async move {
            _ = (stream.read(&mut [0; 100]).await, stream.write_u8(1).await);
        }));
        let mut streams = Vec::new();
        for nth in 0..400 {
            let id = if nth == 200 { 1 } else { [66, 99][nth as usize % 2] };
            streams.push(say(host(nth), port, &token(id).protocol_name()).await);
        }
        let [member, stranger] = streams.get_disjoint_mut([200, 201]).unwrap();
        _ = timeout(TIMEOUT, stranger.read_u8()).await.expect("the queue overflows");
        drop(busy);
        let answer = timeout(TIMEOUT, member.read_u8()).await.expect("it is served or evicted");
        assert!(answer.is_ok(), "the flood has evicted the member");
    }

    /// A member whose TLS library sends no token looks just like a stranger until its handshake is done,
    /// and after a restart every address is new.
    #[tokio::test]
    #[should_panic(expected = "S6: the flood has evicted the member")]
    async fn a_member_at_a_new_address_keeps_its_place_in_a_flood_of_handshakes() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::listen(&socket, 1024).unwrap();
        let (port, limits) =
            (socket.local_addr().unwrap(), Limits { silent: 96, strangers: 0, strangers_share: 0 });
        let listener = Listener::new(socket, limits, 1.0, Usage::default());
        let cpu = listener.cpu.clone();
        let busy = cpu.exclusive_turn().await;
        tokio::spawn(listener.run(|mut stream, _| async move {
            _ = (stream.read_u8().await, stream.write_u8(1).await);
        }));
        let mut streams = Vec::new();
        for nth in 0..400 {
            streams.push(speak(host(nth), port, 0).await);
        }
        let [member, stranger] = streams.get_disjoint_mut([200, 201]).unwrap();
        _ = timeout(TIMEOUT, stranger.read_u8()).await.expect("the queue overflows");
        drop(busy);
        let answer = timeout(TIMEOUT, member.read_u8()).await.expect("it is served or evicted");
        assert!(answer.is_ok(), "S6: the flood has evicted the member");
    }

    #[tokio::test]
    async fn a_caller_that_sends_more_than_a_greeting_while_it_waits_is_closed() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (port, limits) =
            (socket.local_addr().unwrap(), Limits { silent: 32, strangers: 9, strangers_share: 9 });
        let listener = Listener::new(socket, limits, 1.0, Usage::default());
        let (cpu, (sender, mut served)) = (listener.cpu.clone(), mpsc::unbounded_channel());
        let busy = cpu.exclusive_turn().await;
        tokio::spawn(listener.run(move |mut stream, _| {
            let sender = sender.clone();
            async move { _ = sender.send(stream.read_u8().await.unwrap()) }
        }));
        // The first takes the one place at the head of the queue.
        let (_first, mut honest) = (speak(host(0), port, 0).await, speak(host(1), port, 1).await);
        honest.write_all(&[0; 4000]).await.unwrap();
        let mut hostile = speak(host(2), port, 2).await;
        hostile.write_all(&[0; 40_000]).await.unwrap();
        assert!(timeout(TIMEOUT, hostile.read_u8()).await.expect("it stays open").is_err());
        drop(busy);
        let mut names = [served.recv().await, served.recv().await];
        names.sort_unstable();
        assert_eq!(names, [Some(0), Some(1)]);
    }

    /// Both find the port empty, and then wait for the CPU.
    #[tokio::test]
    async fn handshakes_that_waited_for_the_cpu_together_do_not_evict_each_other() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (port, limits) =
            (socket.local_addr().unwrap(), Limits { silent: 96, strangers: 1, strangers_share: 1 });
        let listener = Listener::new(socket, limits, 1.0, Usage::default());
        let (cpu, strangers) = (listener.cpu.clone(), listener.strangers.clone());
        let (busy, (sender, mut evictions)) =
            (cpu.exclusive_turn().await, mpsc::unbounded_channel());
        tokio::spawn(listener.run(move |stream, handle| {
            let (sender, slot) = (sender.clone(), strangers.take(&handle));
            async move {
                _ = handle.unless_evicted(std::future::pending::<()>()).await;
                _ = sender.send(std::time::Instant::now());
                drop((stream, slot));
            }
        }));
        let _streams = [speak(host(0), port, 0).await, speak(host(1), port, 0).await];
        // It lets both reach the head of the queue.
        sleep(Duration::from_millis(100)).await;
        let released = std::time::Instant::now();
        drop(busy);
        let evicted = timeout(TIMEOUT, evictions.recv()).await.unwrap().unwrap();
        assert!(evicted - released >= FAIR_CHANCE, "evicted after {:?}", evicted - released);
    }

    #[test]
    fn a_member_with_too_many_addresses_does_not_cost_another_large_one_its_own() {
        let known = KnownAddresses::default();
        (0..900).for_each(|nth| known.add(host(nth), member(1000 + u64::from(nth))));
        (1000..1200).for_each(|nth| known.add(host(nth), member(1)));
        (0..KNOWN_ADDRESSES_MAX as u32).for_each(|nth| known.add(host(2000 + nth), member(66)));
        assert_eq!(known.party_at(host(1000)), Some(member(1).party));
    }

    #[test]
    fn an_address_is_known_by_the_first_key_that_it_showed_until_that_is_revoked() {
        let (known, (revoke, revocation)) = (KnownAddresses::default(), watch::channel(false));
        known.add(host(0), Proof { revocation: Some(revocation), ..member(1) });
        known.add(host(0), member(2));
        assert_eq!(known.party_at(host(0)), Some(member(1).party));
        revoke.send_replace(true);
        assert_eq!(known.party_at(host(0)), Some(REVOKED));
        known.add(host(0), member(2));
        assert_eq!(known.party_at(host(0)), Some(member(2).party));
    }

    #[test]
    fn a_member_with_too_many_addresses_loses_only_its_own() {
        let known = KnownAddresses::default();
        known.add(host(0), member(1));
        (1..=2 * KNOWN_ADDRESSES_MAX as u32).for_each(|nth| known.add(host(nth), member(66)));
        assert!(known.0.lock().len() <= KNOWN_ADDRESSES_MAX);
        assert_eq!(known.party_at(host(0)), Some(member(1).party));
    }
}
