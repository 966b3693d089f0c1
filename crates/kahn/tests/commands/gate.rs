//! A relay to the tests' S3 server, which mistreats some requests.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{env, thread};

use crate::scene::Scene;

#[derive(Clone, Copy)]
pub enum Treatment {
    /// With this status and S3 code.
    Refuse(u16, &'static str),
    Hang,
}

/// A method, a part of the path or the headers, and what happens to requests that have both.
pub type Rule = (&'static str, &'static str, Treatment);

#[derive(Clone, Default)]
pub struct Gate(Arc<Mutex<Option<Rule>>>);

impl Gate {
    /// Sends the scene's commands through a new gate.
    pub fn before(scene: &mut Scene) -> Self {
        let url = env::var("AWS_ENDPOINT_URL").unwrap();
        let (gate, target) = (Self::default(), url.trim_start_matches("http://").to_owned());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        scene.set_variable("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
        let opened = gate.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (gate, server) = (gate.clone(), TcpStream::connect(&target).unwrap());
                let (mut replies, mut back) = (server.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut replies, &mut back));
                thread::spawn(move || {
                    gate.forward(&client, &server).ok();
                    [client, server].map(|stream| stream.shutdown(Shutdown::Both))
                });
            }
        });
        opened
    }

    pub fn set(&self, rule: Option<Rule>) {
        *self.0.lock().unwrap() = rule;
    }

    fn treatment(&self, request: &[u8]) -> Option<Treatment> {
        let (method, part, treatment) = (*self.0.lock().unwrap())?;
        let request = String::from_utf8_lossy(request);
        (request.starts_with(method) && request.split("\r\n\r\n").next()?.contains(part)).then_some(treatment)
    }

    /// A client waits for each reply, so a request starts a read.
    fn forward(&self, mut client: &TcpStream, mut server: &TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = client.read(&mut buffer)? {
            while let Some(treatment) = self.treatment(&buffer[..length]) {
                let Treatment::Refuse(status, code) = treatment else {
                    thread::sleep(Duration::from_millis(20));
                    continue;
                };
                let body = format!("<Error><Code>{code}</Code></Error>");
                let head =
                    format!("HTTP/1.1 {status} No\r\nconnection: close\r\ncontent-length: {}", body.len());
                client.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
                return io::copy(&mut client, &mut io::sink()).map(drop);
            }
            server.write_all(&buffer[..length])?;
        }
        Ok(())
    }
}
