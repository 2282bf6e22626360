//! The node's HTTP server. It only ever tells, so it asks nobody who they are.
//!
//! A connection carries one `GET`, on a thread of its own. The node runs on without the server if
//! the port is taken: mail matters more.

use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

use percent_encoding::percent_decode_str;
use tracing::warn;

use crate::admin::{self, Request, Response};
use crate::moves::{Moves, Whereabouts};
use crate::{Config, metrics, visitors};

const REQUEST_MAX: usize = 16 << 10;
const HEADERS_MAX: usize = 64;
/// For a whole request to arrive, and for each part of a response to be taken.
const PATIENCE: Duration = Duration::from_secs(5);

/// What the routes draw on.
struct Site {
    runtime_dir: PathBuf,
    moves: Moves,
}

pub fn start(config: &Config, moves: Moves) -> io::Result<()> {
    match TcpListener::bind(config.http) {
        Ok(listener) => {
            let site = Site { runtime_dir: config.runtime_dir(), moves };
            visitors::receive("http", move || listener.accept(), move |to| site.serve(&to))?;
        }
        Err(error) => warn!("no HTTP on {}: {error}; give `http` a free port", config.http),
    }
    Ok(())
}

impl Site {
    fn serve(&self, client: &TcpStream) -> io::Result<()> {
        client.set_write_timeout(Some(PATIENCE))?;
        let Some((method, target)) = read_request(client)? else {
            return refuse(client, "400 Bad Request", "that is not an HTTP request");
        };
        if method != "GET" {
            return refuse(client, "405 Method Not Allowed", "only GET is served");
        }
        match target.split_once('?').map_or(&*target, |(path, _)| path) {
            path @ ("/metrics" | "/healthz" | "/readyz") => self.report(client, path),
            "/events" => {
                respond(client, "200 OK", "application/x-ndjson", None)?;
                self.moves.stream(client)
            }
            path if path.starts_with("/locate/") => self.locate(client, &path["/locate".len()..]),
            _ => refuse(
                client,
                "404 Not Found",
                "try /metrics, /healthz, /readyz, /locate/PATH or /events",
            ),
        }
    }

    /// Each of these asks the core, so a core that is stuck fails them all.
    fn report(&self, client: &TcpStream, path: &str) -> io::Result<()> {
        let Ok(Response::Status(status)) = admin::ask_at(&self.runtime_dir, &Request::Status)
        else {
            return refuse(
                client,
                "503 Service Unavailable",
                "the node is starting or stuck: see its log",
            );
        };
        match path {
            "/metrics" => respond(
                client,
                "200 OK",
                metrics::CONTENT_TYPE,
                Some(metrics::render(&status).trim_end()),
            ),
            "/readyz" if !status.is_ready() => {
                let problems: Vec<_> = status.problems().into_iter().map(|it| it.what).collect();
                refuse(client, "503 Service Unavailable", &problems.join("\n"))
            }
            _ => respond(client, "200 OK", "text/plain", Some("ok")),
        }
    }

    fn locate(&self, client: &TcpStream, encoded: &str) -> io::Result<()> {
        let path: Vec<u8> = percent_decode_str(encoded).collect();
        let path = Path::new(OsStr::from_bytes(&path));
        if path.components().any(|part| part == Component::ParentDir) {
            return refuse(client, "400 Bad Request", "give a path with no `..` in it");
        }
        let found = match admin::ask_at(&self.runtime_dir, &Request::Locate(path.into())) {
            Ok(Response::Located(found)) => found,
            Ok(_) => unreachable!("a node answers what it is asked"),
            Err(error) => return refuse(client, "503 Service Unavailable", &error.to_string()),
        };
        let found = Whereabouts::from(&found);
        respond(client, "200 OK", "application/json", Some(&serde_json::to_string(&found)?))
    }
}

/// The method and the target, unless the request is malformed, cut short or too long.
fn read_request(mut client: &TcpStream) -> io::Result<Option<(String, String)>> {
    let deadline = Instant::now() + PATIENCE;
    let (mut bytes, mut len) = (vec![0; REQUEST_MAX], 0);
    loop {
        // A timeout of zero is an error, which ends the connection as it should.
        client.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        let read = client.read(&mut bytes[len..])?;
        len += read;
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..len]) {
            Ok(httparse::Status::Complete(_)) => {
                return Ok(request.method.map(String::from).zip(request.path.map(String::from)));
            }
            Ok(httparse::Status::Partial) if read > 0 => {}
            _ => return Ok(None),
        }
    }
}

/// With no `body`, whatever is written next is the body, until the connection closes.
fn respond(mut client: &TcpStream, status: &str, kind: &str, body: Option<&str>) -> io::Result<()> {
    let head = format!("HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nConnection: close\r\n");
    let rest = body.map(|body| format!("Content-Length: {}\r\n\r\n{body}\n", body.len() + 1));
    client.write_all((head + rest.as_deref().unwrap_or("\r\n")).as_bytes())
}

fn refuse(client: &TcpStream, status: &str, why: &str) -> io::Result<()> {
    respond(client, status, "text/plain", Some(why))
}
