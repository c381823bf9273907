//! `kestrel statement` and `kestrel feed`.

use std::{io, process::ExitCode};

use anyhow::{Context, Result};
use kestrel_api::{StatementCsv, StatementEnd, json::encode, pb};
use kestrel_client::{Cursor, Entry, FeedPage, Freshness, Period, Statement};
use kestrel_types::{AccountId, Height, MemberId, Place, Timestamp};

use super::{
    describe::{describe_entry, describe_event, describe_return, place_text, time},
    details::details_line,
    notice::{describe_close, describe_notice},
    session::{Connection, FIRST_MEMBER},
};
use crate::output::{digits, note};

pub(crate) fn place(text: &str) -> Result<Place> {
    let (height, index) = text.split_once(':').context("a place is HEIGHT:INDEX, such as 12:0")?;
    Ok(Place { height: height.parse()?, index: index.parse()? })
}

pub(super) fn cursor(text: &str) -> Result<Cursor> {
    let (height, index) = text.split_once(':').context("a cursor is HEIGHT:INDEX, such as 12:0")?;
    Ok(Cursor { height: height.parse()?, index: index.parse()? })
}

pub(crate) fn parse_time(text: &str) -> Result<Timestamp> {
    let time =
        text.parse::<jiff::Timestamp>().ok().and_then(|it| it.as_microsecond().try_into().ok());
    time.map(Timestamp)
        .context("a time is from 1970 on, and has its zone, such as 2027-01-31T00:00:00Z")
}

#[derive(clap::Args)]
pub(crate) struct StatementArgs {
    /// The account.
    account: AccountId,
    /// The first block.
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// The last block, included.
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<Height>,
    /// The earliest time, such as 2027-01-31T00:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// The end, excluded.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Where the last page said that the next one starts.
    #[arg(long, value_name = "HEIGHT:INDEX", value_parser = cursor)]
    cursor: Option<Cursor>,
    /// About how many entries a page holds, up to 1,000.
    #[arg(long, default_value_t = 100)]
    limit: u32,
    /// Write every page, as CSV.
    #[arg(long)]
    csv: bool,
    /// Also give each payment's details. CSV has them in hexadecimal.
    #[arg(long)]
    details: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn statement(args: StatementArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(MemberId::OPERATOR, json)?;
    let mut period = Period {
        from_height: args.from_height,
        to_height: args.to_height,
        from_time: args.since,
        to_time: args.until,
        cursor: args.cursor,
        limit: Some(if args.csv { 1_000 } else { args.limit }),
        with_details: args.details,
    };
    let read = |period| {
        let page = session.client.statement(args.account, period, Freshness::Session);
        session.wait("the statement", page)
    };
    let mut page = read(period).await?;
    if !args.csv {
        return session.show(&encode(&pb::GetStatementResponse::from(&page)), table(&page));
    }
    // A busy account would otherwise never reach its last page.
    period.to_height = Some(period.to_height.map_or(page.height, |end| end.min(page.height)));
    let was_interim = page.interim;
    let (currency, opening) = (page.currency.to_string(), page.opening_balance);
    if let Some(first) = page.truncated_before {
        note(truncation(first));
    }
    let first = page.truncated_before.map(|height| height.0);
    let mut csv =
        StatementCsv::open_at(io::stdout(), currency, opening.0, first, period.with_details)?;
    loop {
        page.entries.iter().try_for_each(|entry| csv.entry(&entry.into()))?;
        if page.next.is_none() {
            csv.end(StatementEnd::new(false, was_interim || page.interim), page.closing_balance.0)?;
            return Ok(ExitCode::SUCCESS);
        }
        page = read(Period { cursor: page.next, ..period }).await?;
    }
}

fn truncation(first: Height) -> String {
    format!("the history before height {first} is past retention, so earlier entries are not shown")
}

const COLUMNS: [&str; 6] = ["place", "time", "counterparty", "change", "balance", "reference"];

fn row(entry: &Entry) -> [String; COLUMNS.len()] {
    [
        place_text(entry.place),
        time(entry.time),
        entry
            .counterparty
            .map_or(if entry.change.0 < 0 { "withdrawn" } else { "issued" }.into(), |account| {
                account.to_string()
            }),
        entry.change.to_string(),
        entry.balance.to_string(),
        match (entry.payment_id, entry.reference.as_deref().unwrap_or_default()) {
            (Some(id), reference) => {
                format!("{reference:<36} {id}{}", describe_return(entry.returns))
            }
            (None, reference) => reference.into(),
        },
    ]
}

fn table(page: &Statement) -> String {
    let line = |[place, time, other, change, balance, reference]: [String; COLUMNS.len()]| {
        let reference = reference.escape_debug();
        let line =
            format!("{place:<14} {time:<24} {other:>12} {change:>14} {balance:>15}  {reference}");
        line.trim_end().to_owned()
    };
    let total =
        |name: &str, balance| format!("{:<68}{balance:>15}", format!("{name} ({})", page.currency));
    let mut lines = vec![line(COLUMNS.map(Into::into)), total("opening", page.opening_balance)];
    lines.extend(page.entries.iter().map(|entry| {
        let unknown =
            if entry.details_unknown { "\n  Any details are past retention." } else { "" };
        line(row(entry)) + &details_line(entry.details.as_ref()) + unknown
    }));
    let end = StatementEnd::new(page.next.is_some(), page.interim);
    lines.push(total(&end.name().replace('_', " "), page.closing_balance));
    lines.extend(page.truncated_before.map(truncation));
    lines.extend(page.interim.then(|| "the period has not ended, and may get more entries".into()));
    lines.extend(page.next.map(|next| format!("more: --cursor {}", place_text(next))));
    lines.join("\n")
}

#[derive(clap::Args)]
pub(crate) struct FeedArgs {
    /// Where to resume [default: the earliest block that a replica in touch keeps, or now with --follow]
    #[arg(long, value_name = "HEIGHT:INDEX", value_parser = cursor)]
    cursor: Option<Cursor>,
    /// Keep writing entries as they become final. With --json, each page is one line.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

/// A page of `kestrel feed` that has this many entries may end before the present.
const FEED_PAGE_ENTRIES: usize = 1024;

/// Without `--follow`, shows one page. That reaches the present, or else says that more follow.
pub(super) async fn feed(args: FeedArgs, json: bool) -> Result<ExitCode> {
    let session = args.connection.open(FIRST_MEMBER, json)?;
    let now = session.wait("the feed", session.client.feed_from_now()).await?.cursor();
    let mut feed = match (args.cursor, args.follow) {
        (None, false) => session.wait("the feed", session.client.feed_from_earliest()).await?,
        (cursor, _) => session.client.feed(cursor.unwrap_or(now)),
    };
    let begins_at = (args.cursor.is_none() && !args.follow).then_some(feed.cursor().height);
    if args.follow && args.cursor.is_none() {
        // It may end before its first page.
        note(format_args!("following from --cursor {}", place_text(now)));
    }
    loop {
        let FeedPage { mut entries, mut events, mut notices, mut closes } =
            session.wait("the feed", feed.next_page()).await?;
        // A replica's feed is a little behind its answers, so its page may end before the present.
        while !args.follow
            && feed.cursor() < now
            && entries.len() + events.len() + notices.len() < FEED_PAGE_ENTRIES
        {
            let page = session.wait("the feed", feed.next_page()).await?;
            entries.extend(page.entries);
            events.extend(page.events);
            notices.extend(page.notices);
            closes.extend(page.closes);
        }
        let mut lines = Vec::from_iter(entries.iter().map(|it| (it.place, describe_entry(it))));
        lines.extend(events.iter().map(|it| (it.place, describe_event(it))));
        lines.extend(notices.iter().map(|it| (it.place, describe_notice(it))));
        let end_of = |height| Place { height, index: u32::MAX };
        lines.extend(closes.iter().map(|it| (end_of(it.height), describe_close(it))));
        if lines.is_empty() && args.follow {
            continue;
        }
        lines.sort_by_key(|(place, _)| *place);
        let mut lines = Vec::from_iter(lines.into_iter().map(|(_, line)| line));
        let (cursor, more) = (place_text(feed.cursor()), feed.cursor() < now);
        let notice = if more { "more may follow: " } else { "" };
        lines.push(format!("  {notice}resume with --cursor {cursor}"));
        let mut page = encode(&pb::FeedPage {
            entries: entries.iter().map(Into::into).collect(),
            events: events.iter().map(Into::into).collect(),
            notices: notices.iter().map(Into::into).collect(),
            closes: closes.iter().map(Into::into).collect(),
            next: Some(feed.cursor().into()),
            ..Default::default()
        });
        page["more"] = more.into();
        if let Some(height) = begins_at.filter(|it| *it > Height(1)) {
            lines.insert(
                0,
                format!("  no replica in touch keeps the history before height {height}"),
            );
            page["first_height"] = digits(height);
        }
        let code = session.show(&page, lines.join("\n"))?;
        if !args.follow {
            return Ok(code);
        }
    }
}
