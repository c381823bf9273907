//! `kestrel file`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, BufWriter},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::Timestamp;
use kestrel_files::{
    Action, Directory, FileError, Item, PaymentFile, Sent, Status, Terms,
    write::{self, AccountDay},
};
use kestrel_types::{
    AccountId, BusinessDate, Currency, MemberId, OFFER_LIFETIME_MS_MAX, TimelineId,
};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use super::{
    incoming,
    pay::iso_4217,
    session::{Connection, FIRST_MEMBER, Session},
};
use crate::output::{note, show};

/// The most transactions that the summary names. The report has all.
const PROBLEMS_SHOWN_MAX: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    directory: DirectoryFile,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub(crate) struct DirectoryFile {
    /// The table of IBANs, and of BICs beyond the ledger's [default: directory.csv beside the profile, if any]
    #[arg(long, global = true, env = "KESTREL_DIRECTORY", value_name = "FILE")]
    directory: Option<PathBuf>,
}

impl DirectoryFile {
    pub(crate) fn read(self, connection: &Connection) -> Result<Directory> {
        let usual = Some(connection.layout().0.join("directory.csv")).filter(|path| path.exists());
        let Some(path) = self.directory.or(usual) else { return Ok(Directory::default()) };
        let read = || anyhow::Ok(Directory::read(&fs::read(&path)?)?);
        read().with_context(|| path.display().to_string())
    }
}

#[derive(Subcommand)]
enum Command {
    /// Check a whole file, and then send it. It is safe to run this again, from any machine.
    Send {
        #[command(flatten)]
        input: Input,
        /// Write how each transaction stands: as CSV if the name ends in .csv, and else as a pacs.002.
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        #[command(flatten)]
        vouched: Vouched,
    },
    /// Check a file and add it up. This connects only to look for a BIC.
    Check(Input),
    /// Write what you were offered or paid as a pacs.008, with its parties, and a return as a pacs.004.
    Incoming(incoming::Args),
    /// Write an account's statement of one business day as a camt.053.
    Statement {
        account: AccountId,
        /// The date under which the day was closed [default: the present day so far]
        #[arg(long, value_name = "YYYY-MM-DD")]
        date: Option<BusinessDate>,
        /// Write its entries as a camt.054, which has no balances.
        #[arg(long)]
        notification: bool,
    },
}

/// What the sender vouches for, where the ledger cannot know.
#[derive(clap::Args)]
struct Vouched {
    /// Pay a file that is older than the retained history or the ledger's upgrade. What the ledger cannot show to be
    /// paid may be paid again.
    #[arg(long)]
    late: bool,
    /// Pay rows with no ids although a file of another name has had them: in the last 20 hours, for the same day of execution, or beside a row that is recorded.
    #[arg(long)]
    again: bool,
    /// Pay a file that is older than the recovery which began this timeline. A row that was refused before it may
    /// settle now, so give this only if you have replaced none.
    #[arg(long, value_name = "TIMELINE")]
    after_recovery: Option<TimelineId>,
}

#[derive(clap::Args, Clone)]
struct Input {
    /// CSV, or a pain.001, pacs.008, pacs.002, pacs.004, camt.056, camt.029 or pacs.028.
    file: PathBuf,
    /// Refuse the file unless it has this many transactions.
    #[arg(long)]
    count: Option<usize>,
    /// Refuse the file unless its amounts add up to this, such as 1234.50. CSV needs it at its first run.
    #[arg(long, value_name = "SUM")]
    total: Option<String>,
    /// The name of a CSV file, which no other may have. Give the same at every run. A message
    /// takes one only if another customer's message has used its MsgId.
    #[arg(long, value_name = "NAME")]
    message_id: Option<String>,
    /// CSV: the date or time at which the file was first made. Give the same at every run. It is needed once any
    /// of the ledger's history is past retention, or if some of it is from before rules 4.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = kestrel_files::earliest_time)]
    created: Option<Timestamp>,
    /// CSV: the account or IBAN that pays the rows which name none.
    #[arg(long, value_name = "ACCOUNT")]
    from: Option<String>,
    /// CSV: the currency of the rows which name none [default: EUR, unless the file has a title]
    #[arg(long, value_name = "CODE", value_parser = iso_4217)]
    currency: Option<Currency>,
    /// pacs.008: how long each payee has to accept [default: an hour, or 20 s for an instant payment]
    #[arg(long, value_name = "MS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(OFFER_LIFETIME_MS_MAX)))]
    lifetime_ms: Option<u32>,
    /// pacs.008: pay at once, without asking the payees.
    #[arg(long, conflicts_with = "lifetime_ms")]
    settle: bool,
    /// pacs.002 and pacs.004: the member that made the payments, which saves a search for each.
    #[arg(long, value_name = "MEMBER")]
    payer: Option<MemberId>,
    /// Pay now, although the file asks for a later date.
    #[arg(long)]
    early: bool,
    /// Send the payees only each reference, and none of the parties or other details.
    #[arg(long)]
    without_details: bool,
}

impl Input {
    fn bytes(&self) -> Result<Vec<u8>> {
        fs::read(&self.file).with_context(|| self.file.display().to_string())
    }

    fn read(self, bytes: &[u8], directory: &Directory) -> Result<PaymentFile> {
        let Self {
            file,
            count,
            total,
            message_id,
            created,
            from,
            currency,
            lifetime_ms,
            settle,
            payer,
            early,
            without_details,
        } = self;
        let offer_lifetime_ms = (!settle).then_some(lifetime_ms.unwrap_or(OFFER_LIFETIME_MS_MAX));
        let terms = Terms {
            message_id,
            created,
            from,
            currency,
            count,
            total,
            offer_lifetime_ms,
            is_lifetime_chosen: lifetime_ms.is_some(),
            without_details,
            payer,
        };
        let mut read = PaymentFile::read(bytes, directory, &terms)
            .with_context(|| file.display().to_string())?;
        read.due.take_if(|_| early);
        Ok(read)
    }
}

pub(super) async fn run(
    Args { command, directory, connection }: Args,
    json: bool,
) -> Result<ExitCode> {
    let directory = directory.read(&connection)?;
    match command {
        Command::Send { input, report, vouched } => {
            send(input, report, vouched, &directory, &connection, json).await
        }
        Command::Check(input) => {
            let path = input.file.display().to_string();
            let bytes = input.bytes()?;
            let mut file = input.clone().read(&bytes, &directory);
            if file.is_err()
                && Directory::is_needed_by(&bytes)
                && let Ok(session) = connection.open(FIRST_MEMBER, json)
                && let Ok(directory) = with_bics(&directory, &session).await
            {
                file = input.read(&bytes, &directory);
            }
            let file = file?;
            file.due
                .iter()
                .try_for_each(|due| due.check(Timestamp::now()))
                .context(path.clone())?;
            let check = |it: &Item| it.check_details().map_err(|why| FileError::At(it.line, why));
            file.items.iter().try_for_each(check).context(path)?;
            let (summary, text) = describe_file(&file);
            show(json, &summary, text)
        }
        Command::Incoming(args) => {
            let session = connection.open(FIRST_MEMBER, json)?;
            incoming::run(args, &session, &with_bics(&directory, &session).await?).await
        }
        Command::Statement { account, date, notification } => {
            let session = connection.open(MemberId::OPERATOR, json)?;
            let day = session
                .wait(
                    "the statement",
                    AccountDay::fetch(&session.client, account, date, usize::MAX),
                )
                .await?;
            let directory = with_bics(&directory, &session).await?;
            let write = if notification { write::camt_054 } else { write::camt_053 };
            write(BufWriter::new(io::stdout()), &day, &directory, Timestamp::now())?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// The directory with the ledger's BICs.
async fn with_bics(directory: &Directory, session: &Session) -> Result<Directory> {
    let members = session.wait("the directory", Directory::fetch_bics(&session.client)).await?;
    Ok(directory.clone().with_bics(&members))
}

async fn send(
    input: Input,
    report: Option<PathBuf>,
    vouched: Vouched,
    directory: &Directory,
    connection: &Connection,
    json: bool,
) -> Result<ExitCode> {
    const UNSENT: &str = "this run sent nothing";
    let path = input.file.clone();
    let (bytes, mut opened) = (input.bytes().context(UNSENT)?, None);
    let mut file = match Directory::is_needed_by(&bytes) {
        true => {
            let session = opened.insert(connection.open(FIRST_MEMBER, json)?);
            let directory = with_bics(directory, session).await.context(UNSENT)?;
            input.read(&bytes, &directory)
        }
        false => input.read(&bytes, directory),
    }
    .context(UNSENT)?;
    drop(bytes);
    (file.is_late, file.after_recovery) = (vouched.late, vouched.after_recovery);
    file.is_again = vouched.again;
    let report = report.map(|to| Report::begin(to, &path)).transpose().context(UNSENT)?;
    let session = opened.map_or_else(|| connection.open(FIRST_MEMBER, json), Ok)?;
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} {msg}, {eta} left")?;
    let bar = ProgressBar::new(file.items.len() as u64)
        .with_style(style)
        .with_finish(ProgressFinish::AndClear);
    let progress = |stage, done| {
        if done == 0 {
            bar.reset();
            bar.set_message(stage);
        }
        bar.set_position(done as u64);
    };
    session.catch_signals()?;
    let sending = async { Ok(kestrel_files::send(&session.client, &file, progress).await) };
    let sent = session.wait("the file's answers", sending).await.unwrap_or_else(|stopped| {
        Ok(Sent {
            statuses: vec![Status::Unknown(stopped); file.items.len()],
            payers: Vec::new(),
            repeats: 0,
            shortfall: None,
        })
    });
    drop(bar);
    let sent = sent.with_context(|| path.display().to_string()).context(UNSENT)?;

    if let Some(shortfall) = sent.shortfall {
        note(format_args!("warning: {}", shortfall.explanation()));
    }
    // The exit code speaks of the payments, whatever becomes of the output.
    let (summary, text) = describe_sent(&file, &sent);
    let reported = report.map_or(Ok(()), |report| report.finish(&file, &sent));
    if let Err(error) = session.show(&summary, &text).and(reported) {
        note(format_args!("cannot write the result ({error:#}), so run the command again: {text}"));
    }
    Ok(ExitCode::from(file.items.iter().zip(&sent.statuses).map(exit_code).max().unwrap_or(0)))
}

fn exit_code((item, status): (&Item, &Status)) -> u8 {
    match status {
        // The file asked for this.
        Status::Rejected(..) if matches!(item.action, Action::Answer { .. }) => 0,
        Status::Settled(_) | Status::Offered(_) | Status::Notified(_) => 0,
        Status::Refused(..) | Status::Rejected(..) => 3,
        Status::Withheld(..) => 4,
        Status::Unknown(_) => 5,
    }
}

/// A report's file, which is known to be writable before anything is sent, and appears only whole.
struct Report {
    draft: NamedTempFile,
    path: PathBuf,
}

impl Report {
    fn begin(path: PathBuf, input: &Path) -> Result<Self> {
        let is_input = path.canonicalize().is_ok_and(|it| input.canonicalize().ok() == Some(it));
        ensure!(!is_input && !path.is_dir(), "the report cannot replace {}", path.display());
        let draft = NamedTempFile::new_in(path.parent().unwrap_or(&path));
        Ok(Self { draft: draft.with_context(|| format!("cannot write {}", path.display()))?, path })
    }

    fn finish(self, file: &PaymentFile, sent: &Sent) -> Result<()> {
        let out = BufWriter::with_capacity(1 << 16, self.draft.as_file());
        if self.path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv")) {
            write::csv_report(out, file, &sent.statuses)?;
        } else {
            write::pacs_002(out, file, sent, Timestamp::now())?;
        }
        self.draft.persist(self.path)?;
        Ok(())
    }
}

/// How many some transactions are, and what they add up to.
fn describe_items(items: &[&Item]) -> (Value, String) {
    let totals = Item::totals(items.iter().copied()).into_iter();
    let totals = BTreeMap::from_iter(
        totals.map(|(currency, sum)| (currency.to_string(), currency.format_amount(sum))),
    );
    let sums =
        String::from_iter(totals.iter().map(|(currency, sum)| format!(", {sum} {currency}")));
    let noun = if items.len() == 1 { "transaction" } else { "transactions" };
    (json!({ "count": items.len(), "totals": totals }), format!("{} {noun}{sums}", items.len()))
}

fn describe_file(file: &PaymentFile) -> (Value, String) {
    let (mut json, text) = describe_items(&Vec::from_iter(&file.items));
    (json["format"], json["message_id"]) = (json!(file.format), json!(file.message_id));
    let name = file.message_id.as_ref().map(|name| format!(" {name:?}")).unwrap_or_default();
    (json, format!("{}{name}: {text}", file.format))
}

fn describe_sent(
    file: &PaymentFile,
    Sent { statuses, repeats, shortfall, .. }: &Sent,
) -> (Value, String) {
    let ((mut json, heading), mut by_status) = (describe_file(file), BTreeMap::<_, Vec<_>>::new());
    let (mut lines, all) = (vec![heading], file.items.iter().zip(statuses));
    for (item, status) in all.clone() {
        by_status.entry((exit_code((item, status)), status.code())).or_default().push(item);
    }
    for ((_, code), items) in &by_status {
        let text;
        (json[code], text) = describe_items(items);
        lines.push(format!("{code}: {text}"));
    }
    json["repeats"] = json!(repeats);
    if let Some(shortfall) = shortfall {
        json["details_not_sent"] = json!(shortfall.explanation());
    }
    lines.extend((*repeats > 0).then(|| format!("sent before, and not applied again: {repeats}")));
    let problems = all.filter(|it| exit_code(*it) != 0).filter_map(|(item, status)| {
        status.reason().map(|(code, detail)| format!("line {}: {code} {detail}", item.line))
    });
    lines.extend(problems.take(PROBLEMS_SHOWN_MAX));
    lines.extend(
        BTreeSet::from_iter(statuses.iter().filter_map(advice)).into_iter().map(String::from),
    );
    (json, lines.join("\n  "))
}

fn advice(status: &Status) -> Option<&'static str> {
    Some(match status {
        Status::Withheld(doubt, _) => doubt.advice(),
        Status::Unknown(kestrel_client::Error::TooOld) => {
            "Those that are too old may have been paid before the retained history. Check your records or the archive."
        }
        Status::Unknown(_) => {
            "Those that are unknown may still settle. Run the same command again."
        }
        _ => return None,
    })
}
