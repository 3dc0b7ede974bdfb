//! Resolves host names for a service, to which a host without an address is like one that is down.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use super::log::log_warning;
use super::service::wait_for_message;
use crate::{AddressBook, Fleet};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Waits until this host's own name resolves, or returns `None` as soon as `is_stopping` returns true. The receiver gets a
/// new book whenever a further name resolves.
pub fn start_resolver(
    fleet: Fleet,
    host_index: usize,
    is_stopping: impl FnMut() -> bool,
) -> anyhow::Result<Option<(AddressBook, Receiver<AddressBook>)>> {
    let mut book = AddressBook::create_unresolved(fleet)?;
    let ((first_sender, first_book), (sender, receiver)) = (mpsc::channel(), mpsc::channel());
    // A lookup blocks for as long as the name servers are silent.
    thread::Builder::new().name("resolver".into()).spawn(move || {
        let result = resolve_own_name(&mut book, host_index).map(|()| book.clone());
        if result.is_ok() & first_sender.send(result).is_ok() {
            resolve_other_names(book, &sender);
        }
    })?;
    Ok(wait_for_message(&first_book, is_stopping)?.transpose()?.map(|book| (book, receiver)))
}

fn resolve_own_name(book: &mut AddressBook, host_index: usize) -> anyhow::Result<()> {
    for error in book.resolve_remaining_hosts()? {
        log_warning(format_args!("warning: {error:#}; trying again every {RETRY_INTERVAL:?}"));
    }
    while book.list_unresolved_hosts().contains(&host_index) {
        thread::sleep(RETRY_INTERVAL);
        book.resolve_remaining_hosts()?;
    }
    Ok(())
}

fn resolve_other_names(mut book: AddressBook, sender: &Sender<AddressBook>) {
    while let unresolved @ [_, ..] = &book.list_unresolved_hosts()[..] {
        thread::sleep(RETRY_INTERVAL);
        match book.resolve_remaining_hosts() {
            Ok(errors) if errors.len() == unresolved.len() => {}
            Ok(errors) => {
                log_warning(format_args!("A further host name resolves; {} remain unresolved.", errors.len()));
                let _ = sender.send(book.clone());
            }
            Err(error) => log_warning(format_args!("warning: {error:#}")),
        }
    }
}
