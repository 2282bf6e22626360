//! Looks up the name of a member of etcd in the background, and remembers its addresses.
//!
//! If a name server is silent, each lookup takes seconds and then succeeds. That is longer than any call may take,
//! so a connection must not wait for one.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A name server that works answers within this time.
const PROMPT: Duration = Duration::from_millis(50);
const POLL: Duration = Duration::from_millis(1);

/// How long a command waits for its first lookups. The resolver gives each of three name servers 5 s.
const FIRST_LOOKUP_MAX: Duration = Duration::from_secs(20);

type Resolver = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// The `host:port` of a URL that has no address in it.
#[derive(Clone)]
pub(super) struct Name {
    authority: Arc<str>,
    resolve: Resolver,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    addresses: Vec<SocketAddr>,
    tries: usize,
    is_looking: bool,
}

impl Name {
    /// Begins the first lookup, if the URL needs one.
    pub fn of(url: &str) -> Option<Self> {
        Self::with_resolver(url, |name| Ok(name.to_socket_addrs()?.collect()))
    }

    fn with_resolver(url: &str, resolve: Resolver) -> Option<Self> {
        let authority = url.split_once("://")?.1.trim_end_matches('/');
        let has_port = authority.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
        (has_port && authority.parse::<SocketAddr>().is_err()).then_some(())?;
        let name = Self { authority: authority.into(), resolve, state: Arc::default() };
        name.look_up();
        Some(name)
    }

    /// What the member's certificate must name.
    pub fn host(&self) -> &str {
        self.authority.rsplit_once(':').map_or(&self.authority, |it| it.0)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn look_up(&self) {
        let (mut state, name) = (self.state(), self.clone());
        let look = move || {
            let found = (name.resolve)(&name.authority).unwrap_or_default();
            let mut state = name.state();
            state.is_looking = false;
            if !found.is_empty() {
                state.addresses = found;
            }
        };
        state.is_looking =
            state.is_looking || thread::Builder::new().name("resolver".into()).spawn(look).is_ok();
    }

    /// The address to connect to, each in turn. `None` if lookups are prompt, so that the name itself will do.
    pub async fn stand_in(&self) -> Option<SocketAddr> {
        self.look_up();
        let began = Instant::now();
        while self.state().is_looking
            && (began.elapsed() < PROMPT || self.state().addresses.is_empty())
        {
            tokio::time::sleep(POLL).await;
        }
        let mut state = self.state();
        (state.is_looking || began.elapsed() >= PROMPT).then_some(())?;
        state.tries += 1;
        state.addresses.get((state.tries - 1).checked_rem(state.addresses.len())?).copied()
    }
}

/// Waits until most of the members, which have these names, have been looked up or need not be.
pub(super) fn await_most(names: &[Option<&Name>]) {
    let began = Instant::now();
    let unknown = || names.iter().flatten().filter(|it| it.state().is_looking).count();
    while 2 * unknown() >= names.len().max(1) && began.elapsed() < FIRST_LOOKUP_MAX {
        thread::sleep(POLL);
    }
}

#[test]
fn a_connection_does_not_wait_for_a_silent_name_server_once_the_name_has_been_found() {
    static ANSWERS: Mutex<u32> = Mutex::new(1);
    const ADDRESS: &str = "127.0.0.7:2379";
    let resolve: Resolver = |_| {
        while std::mem::take(&mut *ANSWERS.lock().unwrap()) == 0 {
            thread::sleep(PROMPT);
        }
        Ok(vec![ADDRESS.parse().unwrap()])
    };
    assert!(Name::with_resolver(&format!("https://{ADDRESS}"), resolve).is_none());
    let name = Name::with_resolver("https://etcd1:2379/", resolve).unwrap();
    await_most(&[Some(&name)]);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    assert_eq!(runtime.block_on(name.stand_in()), ADDRESS.parse().ok());
    assert_eq!(name.host(), "etcd1");
}
