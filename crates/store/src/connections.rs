//! The HTTP client under S3 and etcd. It keeps hold of its sockets, to see whether a put's bytes move and to stop them.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use ::http::{Extensions, Method, Uri};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{CaptureConnection, Connected, Connection, capture_connection};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kahn_transport::Lease;
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
};
use rustls::{ClientConfig, RootCertStore};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, Service, ServiceExt, service_fn};

use crate::motion::Motion;
use crate::{http, names, servers};

/// For bytes that etcd leaves unanswered. All calls share one connection, which they would otherwise wait on for minutes.
const DEAD_PATH_TIMEOUT: Duration = Duration::from_secs(5);

type Connector = BoxCloneSyncService<Uri, MaybeHttpsStream<MaybeHttpsStream<Socket>>, BoxError>;

#[derive(Clone, Debug)]
pub struct Connections(Client<Connector, HttpRequestBody>);

impl Connections {
    pub fn new(tls: Option<ClientConfig>, proxies: Matcher) -> Self {
        Self::build(tls, proxies, false)
    }

    pub fn for_grpc(tls: Option<ClientConfig>) -> Self {
        Self::build(tls, Matcher::builder().build_lossy(), true)
    }

    fn build(tls: Option<ClientConfig>, proxies: Matcher, is_grpc: bool) -> Self {
        let tls = Arc::new(tls.unwrap_or_else(trusting_nobody));
        let dialer = Dialer { tls: tls.clone(), proxies: proxies.into(), is_grpc };
        let mut client = Client::builder(TokioExecutor::new());
        client.pool_timer(TokioTimer::new()).pool_max_idle_per_host(4).http2_only(is_grpc);
        // The limit covers a proxy and the handshake too.
        let connector = Timeout::new(HttpsConnector::from((dialer.clone(), tls)), http::CONNECT_TIMEOUT);
        let connect = move |server: Uri| {
            let first_hop = dialer.proxy(&server).map_or_else(|| server.clone(), |proxy| proxy.uri().clone());
            let connector = connector.clone();
            async move {
                names::await_answer(first_hop.host().unwrap_or_default()).await?;
                connector.oneshot(server).await
            }
        };
        Self(client.build(Connector::new(service_fn(connect))))
    }

    /// A put reports its [`Motion`], and stops when it is dropped.
    pub async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut put =
            Unanswered((request.method() == Method::PUT).then(|| capture_connection(&mut request).into()));
        if let Some(connection) = put.0.as_ref().map(Arc::downgrade) {
            Motion::report(Arc::new(move || Socket::of(&*connection.upgrade()?)?.moved_at()));
        }
        let response = self.0.request(request).await.map_err(failure)?;
        if put.0.take().is_some() {
            // The connection goes to other calls, and this one may have more to do.
            let answered_at = Instant::now();
            Motion::report(Arc::new(move || Some(answered_at)));
        }
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(failure))))
    }
}

/// The system's authorities cost memory, and a bare container has none.
fn trusting_nobody() -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().expect("the provider has them");
    builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth()
}

/// Its kind matters only to `object_store`'s own retries, which are off.
fn failure(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
}

/// Resets a put's connection, which would otherwise still deliver the megabytes in its buffers.
struct Unanswered(Option<Arc<CaptureConnection>>);

impl Drop for Unanswered {
    fn drop(&mut self) {
        if let Some(socket) = self.0.as_deref().and_then(Socket::of) {
            let stream = socket.stream();
            let socket = SockRef::from(stream.inner());
            _ = socket.set_linger(Some(Duration::ZERO)).and_then(|()| socket.shutdown(Shutdown::Both));
        }
    }
}

#[derive(Clone)]
struct Dialer {
    tls: Arc<ClientConfig>,
    proxies: Arc<Matcher>,
    is_grpc: bool,
}

impl Dialer {
    /// Only `https://` goes through a proxy, since one that is set for other programs would see the cluster's key.
    fn proxy(&self, server: &Uri) -> Option<Intercept> {
        self.proxies.intercept(server).filter(|_| server.scheme_str() == Some("https"))
    }
}

impl Service<Uri> for Dialer {
    type Response = MaybeHttpsStream<Socket>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, server: Uri) -> Self::Future {
        let patience = self.is_grpc.then_some(DEAD_PATH_TIMEOUT);
        let mut tcp = service_fn(move |server| Socket::dial(server, patience).boxed());
        let Some(proxy) = self.proxy(&server) else {
            return tcp.call(server).map(|socket| Ok(MaybeHttpsStream::Http(socket?))).boxed();
        };
        let tunnel = Tunnel::new(proxy.uri().clone(), HttpsConnector::from((tcp, self.tls.clone())));
        let mut tunnel = proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
        tunnel.call(server).map(|stream| Ok(stream?)).boxed()
    }
}

type Stream = TokioIo<TcpStream>;

struct Socket(Arc<(Mutex<Stream>, Lease)>);

impl Socket {
    async fn dial(server: Uri, patience: Option<Duration>) -> io::Result<Self> {
        let (stream, lease) = servers::dial(server).await?;
        SockRef::from(&stream).set_tcp_user_timeout(patience)?;
        Ok(Self(Arc::new((Mutex::new(TokioIo::new(stream)), lease))))
    }

    fn of(connection: &CaptureConnection) -> Option<Self> {
        let mut extras = Extensions::new();
        connection.connection_metadata().as_ref()?.get_extras(&mut extras);
        extras.get::<Weak<(Mutex<Stream>, Lease)>>()?.upgrade().map(Self)
    }

    /// Bytes move while some are sent and some acknowledged. On a dead path they are only sent, and a server that has
    /// stopped reading only acknowledges.
    fn moved_at(&self) -> Option<Instant> {
        let (stream, mut length) = (self.stream(), size_of::<libc::tcp_info>() as libc::socklen_t);
        // SAFETY: the structure is plain numbers, and the kernel writes at most `length` bytes of it.
        let info = unsafe {
            let (mut info, socket): (libc::tcp_info, _) = (std::mem::zeroed(), stream.inner().as_raw_fd());
            let code = libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &mut length,
            );
            (code == 0).then_some(info)?
        };
        Instant::now()
            .checked_sub(Duration::from_millis(info.tcpi_last_data_sent.max(info.tcpi_last_ack_recv).into()))
    }

    fn stream(&self) -> MutexGuard<'_, Stream> {
        self.0.0.lock().expect("no holder panics")
    }
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new().extra(Arc::downgrade(&self.0))
    }
}

impl Read for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, to: ReadBufCursor<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_read(cx, to)
    }
}

impl Write for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream()).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream()).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_shutdown(cx)
    }
}
