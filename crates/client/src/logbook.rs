//! Named payments that survive a crash.
//!
//! The application names each payment, as by its invoice number. The logbook writes the name down
//! before anything is sent, and gives the same name the same number ever after. So an application
//! that does not know how far it got simply starts again: the ledger answers what it has already
//! applied with the first outcome, and applies the rest.
//!
//! Each name also has a payment id that is made from it, which keeps any copy of the file from paying it
//! under another number. A gateway finds an id only in the retained history. So before it sends, the
//! logbook reads the ledger's checksums of the ids under its client number. If they are those of the file,
//! no name was paid under another number up to that height, and the payments name it as `since`.
//! A new name is written only after that check. So a name in the file is one that it may have sent.
//!
//! The file and the memory grow by a name for each payment. When no old name can come up again, as
//! after the close of a business day, start a new file with a new client number.

mod file;
mod sending;
mod version4;

use std::{io, path::Path, sync::Arc};

use kestrel_types::{Dedup, Operation, Seq};

use self::{
    file::LogbookFile,
    sending::{Book, Queue},
};
use crate::{Client, Decision, Error};

const NAME_BYTES_MAX: usize = 256;

/// A file that maps the application's names for its payments to one client's sequence numbers.
pub struct Logbook {
    book: Arc<Book>,
    queue: Queue,
    is_retired: bool,
}

/// Why a logbook cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogbookError {
    /// The file cannot be read or written. Open it again before going on.
    #[error("the logbook's file: {0}")]
    Io(#[from] io::Error),
    /// The ledger could not be asked about the client number.
    #[error(transparent)]
    Ledger(#[from] Error),
    /// Another process has it open.
    #[error("another process is using this logbook")]
    Locked,
    /// It is of another member, client number or version.
    #[error("this is not a logbook of this member and client number, of version 4 or 5")]
    Foreign,
    /// A line does not match its checksum, so some payment's name may have changed.
    #[error(
        "line {0} of the logbook is damaged. Its payments may have been made: find them in the \
         feed before you pay any again"
    )]
    Damaged(usize),
    /// The client number has been used in ways that the file does not record, so names may be
    /// missing from it.
    #[error(
        "the logbook is behind the ledger: it was emptied, it is an old copy, or something else \
         has used its client number. Its payments may have been made: find them in the feed \
         before you pay any again. Go on with the copy that was last in use, or with a new file \
         and a new client number"
    )]
    Behind,
    /// The operator has retired the client number, and the file lacks this name, or all names. The
    /// ledger then no longer knows how far the numbers went, so nothing shows that the file is
    /// current. Unlike [`Error::Retired`], this is no licence to pay under another number.
    #[error(
        "the operator has retired the logbook's client number, so it takes no new name. If this \
         file is an old copy or was emptied, the payment may have been made: look for it in the \
         feed before you pay it under another number"
    )]
    UnknownName,
    /// Release 0.1.0 paid this name with no payment id, and a recovery may have lost that.
    #[error(
        "the outcome is unknown: release 0.1.0 sent this name, a recovery has lost that, and a copy of the logbook \
         may have paid it since. It is never sent again. Look for it in the feed before you pay it under another name"
    )]
    LostOldName,
    /// See [`Logbook::number`].
    #[error("a payment's name is one line of 1 to {NAME_BYTES_MAX} bytes")]
    InvalidName,
}

impl From<LogbookError> for Error {
    fn from(error: LogbookError) -> Self {
        match error {
            LogbookError::Ledger(error) => error,
            error => Self::Logbook(error.to_string().into()),
        }
    }
}

impl Logbook {
    /// Opens the logbook of the member's client `number`, or creates it if nothing has ever used
    /// that client number. If the operator has retired it, the ledger still says what became of the
    /// names in the file, and any other is an [`UnknownName`](LogbookError::UnknownName).
    pub async fn open(
        client: &Client,
        number: u64,
        path: impl AsRef<Path>,
    ) -> Result<Self, LogbookError> {
        let file = LogbookFile::open(path.as_ref(), client.identity().member, number)?;
        let book = Arc::new(Book {
            client: client.clone(),
            number,
            file: file.into(),
            appending: Default::default(),
        });
        let is_retired = book.check_at_opening().await?;
        Ok(Self { queue: Queue::start(Arc::clone(&book)), book, is_retired })
    }

    /// Gives `operation` the number of `name`: one line of up to 256 bytes. A known name with a different
    /// operation ends in [`Error::Conflict`] if the first was applied.
    ///
    /// [`Named::send`] first checks the file against the ledger and syncs it, once for all that wait. That
    /// ends in [`Error::Logbook`] if a copy of this file has paid other names. The copy may then have
    /// made this payment, and this file is of no more use.
    pub fn number(&mut self, name: &str, operation: Operation) -> Result<Named, LogbookError> {
        if operation.dedup() != Dedup::Number {
            return Err(Error::Invalid(
                "this operation is safe to repeat as it is, and needs no logbook".into(),
            )
            .into());
        }
        let operation = Client::check_unnamed(operation)?;
        let mut file = self.book.file.lock();
        let has_id = operation.takes_id() || file.commands_have_ids && operation.may_have_id();
        let seq = match file.seqs.get(name) {
            Some(seq) => *seq,
            None if self.is_retired => return Err(LogbookError::UnknownName),
            None if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains('\n') => {
                return Err(LogbookError::InvalidName);
            }
            None => file.add_name(name, has_id)?,
        };
        let id = file.payment_id(seq).filter(|_| has_id);
        Ok(Named {
            seq,
            operation: id.into_iter().fold(operation, Operation::with_id),
            queue: self.queue.clone(),
        })
    }
}

impl Drop for Logbook {
    /// Payments that are on their way may outlive the lock on the file.
    fn drop(&mut self) {
        self.book.file.lock().close();
    }
}

/// An operation that has a name in a logbook. However often it is sent, it is applied at most once.
///
/// It does not show its number. Sent in any other way, it could outlive a recovery,
/// and a copy of the logbook would then pay it too.
///
/// ```compile_fail,E0599
/// # use kestrel_client::{Logbook, types::Operation};
/// # fn example(mut logbook: Logbook, operation: Operation) {
/// let seq = logbook.number("invoice", operation).unwrap().seq();
/// # }
/// ```
#[derive(Clone)]
#[must_use = "a number that is never sent leaves a gap"]
pub struct Named {
    seq: Seq,
    operation: Operation,
    queue: Queue,
}

impl Named {
    /// Sends it, as [`Client::submit`] does. After [`Error::Unknown`], call this again.
    ///
    /// If an earlier run had this name, and a recovery has left no outcome of it, the first call is
    /// [`Error::Recovered`] and sends nothing. Call it again unless you have replaced the payment.
    pub fn send(&self) -> impl Future<Output = Result<Decision, Error>> + Send + use<> {
        self.queue.submit(self.seq, self.operation.clone())
    }
}
