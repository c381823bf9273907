//! Times two connectors of `kestrel dev` through their HTTP interface, with one payment in each request.
//!
//!     hubs DIRECTORY PAYER_PORT PAYEE_PORT iso|json|direct RATE SECONDS
//!
//! Member 1's hub offers at a fixed rate, whatever the answers take. Member 2's reads each offer from its stream and
//! accepts it, and member 1's reads the end from its own. `direct` does the same with the Rust client and no connector.
//! It fails unless every payment was accepted exactly once.

use std::{
    collections::HashMap,
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use kestrel_client::{Client, Options, Profile};
use kestrel_types::{
    AccountId, Amount, Details, EventKind, MemberId, Operation, PaymentId, Transfer,
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::mpsc,
    time::timeout,
};

const INSTANT: &str = include_str!("../../../docs/files/instant.xml");

/// One bank's way to the ledger.
struct Hub {
    format: String,
    port: u16,
    token: String,
    idle: Mutex<Vec<BufReader<TcpStream>>>,
    direct: Option<Client>,
}

enum Step {
    Offered,
    Accepted,
    Ended,
}

impl Hub {
    fn new(dir: &Path, member: u64, port: &str, format: &str) -> Result<Arc<Self>> {
        let secret = |kind| fs::read_to_string(dir.join(format!("keys/member-{member}.{kind}")));
        let (token, direct) = match format {
            "direct" => {
                let (profile, key) =
                    (Profile::load(dir.join("cluster.toml"))?, secret("key")?.trim().parse()?);
                (String::new(), Some(Client::new(&profile, key, Options::default())?))
            }
            _ => (secret("token")?.trim().into(), None),
        };
        Ok(Arc::new(Self {
            format: format.into(),
            port: port.parse()?,
            token,
            idle: Mutex::default(),
            direct,
        }))
    }

    /// Sends a request, and reads the head of its answer. Returns that answer's length.
    async fn ask(&self, line: &str, body: &str) -> Result<(BufReader<TcpStream>, usize)> {
        let idle = self.idle.lock().pop();
        let mut stream = match idle {
            Some(stream) => stream,
            None => BufReader::new(TcpStream::connect(("127.0.0.1", self.port)).await?),
        };
        let (token, length) = (&self.token, body.len());
        let request = format!(
            "{line}\r\nauthorization: Bearer {token}\r\ncontent-length: {length}\r\n\r\n{body}"
        );
        stream.write_all(request.as_bytes()).await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            ensure!(stream.read_line(&mut head).await? > 0, "the connector hung up");
        }
        let is_good = head[9..].starts_with("200") && !head.contains("kestrel-status: re");
        let length = between(&head, "content-length: ", "\r").map_or(Ok(0), str::parse)?;
        ensure!(is_good, "{head}{}", String::from_utf8_lossy(stream.buffer()));
        Ok((stream, length))
    }

    async fn post(&self, body: String) -> Result<()> {
        let (mut stream, length) = self.ask("POST /v1/messages HTTP/1.1", &body).await?;
        stream.read_exact(&mut vec![0; length]).await?;
        self.idle.lock().push(stream);
        Ok(())
    }

    async fn offer(&self, id: PaymentId) -> Result<()> {
        let (now, name) = (format!("{:.3}", Timestamp::now()), id.to_string().replace('-', ""));
        if let Some(client) = &self.direct {
            let transfer = Transfer::new(AccountId(101), AccountId(201), Amount(1));
            let offer = Operation::Offer { transfer, lifetime_ms: 20_000 };
            let decision =
                client.pay(id, offer.with_details(Details::new(vec![b'a'; 600])?)).await?;
            ensure!(decision.outcome == kestrel_types::Outcome::Settled, "{decision:?}");
            return Ok(());
        }
        self.post(match &*self.format {
            "json" => format!(
                r#"{{"type":"offer","id":"{id}","instructed":"{now}","amount":"0.01","currency":"EUR","reference":"{name}",
                "debtor":{{"name":"Zoë Example","account":"DE89370400440532013000","address":["1 Mill Lane","Exampleton"]}},
                "creditor":{{"name":"Example Mill & Sons","account":"NL91ABNA0417164300"}},"text":"Invoice 17"}}"#
            ),
            _ => (INSTANT.replace("3c9d4e1a-6b2f-4a87-b5d0-91e7f3a2c640", &id.to_string()))
                .replace("2027-01-08T09:00:00Z", &now)
                .replace("125.00", "0.01")
                .replace("ALPHA-0003", &name)
                .replace("E2E-0001", &name)
                .replace("TX-0001", &format!("T{name}")),
        })
        .await
    }

    async fn accept(&self, id: PaymentId) -> Result<()> {
        if let Some(client) = &self.direct {
            return Ok(client.accept(MemberId(1), id).await.map(drop)?);
        }
        self.post(match &*self.format {
            "json" => format!(r#"{{"type":"accept","payer":"1","id":"{id}"}}"#),
            _ => format!(
                "<Document><FIToFIPmtStsRpt><GrpHdr><MsgId>1</MsgId></GrpHdr><TxInfAndSts><OrgnlUETR>{id}</OrgnlUETR>\
                 <TxSts>ACCP</TxSts><OrgnlTxRef><IntrBkSttlmAmt Ccy=\"EUR\">0.01</IntrBkSttlmAmt><DbtrAgt><FinInstnId>\
                 <BICFI>ALPHDEFF</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef></TxInfAndSts></FIToFIPmtStsRpt></Document>"
            ),
        })
        .await
    }

    /// Tells of each event of one kind from now on, on a task of its own.
    async fn follow(
        &self,
        kind: &'static str,
        tell: impl Fn(PaymentId) + Send + 'static,
    ) -> Result<()> {
        if let Some(client) = &self.direct {
            client.ready().await?;
            let mut feed = client.feed_from_now().await?.only_events();
            tokio::spawn(async move {
                while let Ok(page) = feed.next_page().await {
                    let kinds = page.events.iter().map(|it| it.event.kind);
                    kinds
                        .filter(|it| kind.ends_with(it.code()))
                        .filter_map(EventKind::payment_id)
                        .for_each(&tell);
                }
            });
            return Ok(());
        }
        // The answer to HTTP/1.0 is not cut into chunks.
        let line = format!("GET /v1/messages?cursor=now&format={} HTTP/1.0", self.format);
        let mut lines = BufReader::with_capacity(1 << 18, self.ask(&line, "").await?.0).lines();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                if line.ends_with(kind)
                    && let Ok(Some(data)) = lines.next_line().await
                {
                    let id =
                        between(&data, "UETR>", "<").or_else(|| between(&data, r#""id":""#, "\""));
                    tell(id.and_then(|it| it.parse().ok()).expect("a message names its payment"));
                }
            }
        });
        Ok(())
    }
}

fn between<'a>(text: &'a str, before: &str, after: &str) -> Option<&'a str> {
    Some(text.split_once(before)?.1.split_once(after)?.0)
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let [_, dir, payer, payee, format, rate, seconds] = &Vec::from_iter(std::env::args())[..]
    else {
        bail!("usage: hubs DIRECTORY PAYER_PORT PAYEE_PORT iso|json|direct RATE SECONDS");
    };
    let (payer, payee) =
        (Hub::new(dir.as_ref(), 1, payer, format)?, Hub::new(dir.as_ref(), 2, payee, format)?);
    let (rate, count): (u32, u32) = (rate.parse()?, rate.parse::<u32>()? * seconds.parse::<u32>()?);
    let (steps, mut done) = mpsc::unbounded_channel();
    let (acceptor, accepted, ended) = (payee.clone(), steps.clone(), steps.clone());
    let accept = move |id| {
        let (payee, steps, begun) = (acceptor.clone(), accepted.clone(), Instant::now());
        tokio::spawn(async move {
            steps.send((id, Step::Accepted, payee.accept(id).await.map(|()| begun.elapsed())))
        });
    };
    payee.follow("incoming.offered", accept).await?;
    let start = Instant::now() + Duration::from_secs(2);
    payer
        .follow("outgoing.accepted", move |id| {
            _ = ended.send((id, Step::Ended, Ok(start.elapsed())))
        })
        .await?;

    let due = (0..count).map(|nth| {
        (PaymentId::from_random(rand::random()), Duration::from_secs(nth.into()) / rate)
    });
    let due = Vec::from_iter(due);
    let (mut open, runtime) =
        (HashMap::<_, _>::from_iter(due.clone()), tokio::runtime::Handle::current());
    // A thread sleeps more exactly than a task.
    std::thread::spawn(move || {
        for (id, due) in due {
            std::thread::sleep((start + due).saturating_duration_since(Instant::now()));
            let (payer, steps) = (payer.clone(), steps.clone());
            runtime.spawn(async move {
                steps.send((
                    id,
                    Step::Offered,
                    payer.offer(id).await.map(|()| start.elapsed() - due),
                ))
            });
        }
    });

    let mut latencies = [const { Vec::new() }; 3];
    while latencies.iter().any(|it| it.len() < count as usize) {
        let (id, step, took) =
            timeout(Duration::from_secs(40), done.recv()).await?.context("a task has failed")?;
        let before = match step {
            Step::Ended => open.remove(&id).context("a payment has ended twice")?,
            _ => Duration::ZERO,
        };
        latencies[step as usize].push(took? - before);
    }
    print!("{format} {count} payments in {:.1} s;", start.elapsed().as_secs_f64());
    for (name, mut all) in ["offer", "acceptance", "payment"].into_iter().zip(latencies) {
        all.sort();
        let [p50, p99] = [50, 99].map(|it| all[all.len() * it / 100].as_secs_f64() * 1e3);
        print!(" {name} p50 {p50:.2} p99 {p99:.2} ms;");
    }
    println!();
    Ok(())
}
