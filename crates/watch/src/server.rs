//! The HTTP routes. Each is a GET, and the page's own files are the only ones that are open to all.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::extract::{Query, Request, State};
use axum::http::header::{self, HeaderName};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use kahn_client::{BadInput, Client, NO_WORKER};
use kahn_network::did_you_mean;
use kahn_process::Registry;
use kahn_protocol::ledger::EventKind;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::LocalSet;

use crate::ends::Ends;
use crate::job::JobView;
use crate::observer::{Cluster, Observer, Snapshot, Wanted};
use crate::sums::Sums;
use crate::{Access, connections, metrics};

macro_rules! assets {
    ($($media:literal: $($file:literal)*;)*) => {
        [$($((concat!("/", $file), concat!($media, "; charset=utf-8"), include_str!(concat!("../page/", $file))),)*)*]
    };
}

const ASSETS: &[(&str, &str, &str)] = &assets! {
    "text/html": "index.html";
    "text/css": "style.css";
    "image/svg+xml": "icon.svg";
    "text/javascript": "main.js" "api.js" "dom.js" "figures.js" "format.js" "graph.js" "jobs.js" "layout.js"
        "hops.js" "losses.js" "stage.js" "tiles.js" "timeline.js" "waits.js" "workers.js";
};

/// The page runs only its own scripts, which cannot turn text into markup.
const HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

const MOST_WAITING_REQUESTS: usize = 256;

/// Time for an open page to ask again, and then for what the answer leads it to.
const LAST_LOOK: Duration = Duration::from_secs(5);

type Refusal = (StatusCode, String);

#[derive(Clone)]
struct Server {
    observer: mpsc::Sender<(Wanted, oneshot::Sender<Snapshot>)>,
    client: Arc<Client>,
    /// A question about waits sends a probe through the job, so viewers take turns.
    asking: Arc<Semaphore>,
    sums: Arc<Mutex<Sums>>,
}

/// Serves the page and the metrics of the cluster at `store`. Of the registry it uses only the views.
///
/// It returns after `closing`: at once if no page is open, and otherwise when that has had a last look.
pub async fn serve(
    listener: TcpListener,
    access: Access,
    store: &str,
    registry: &Registry,
    closing: impl Future,
) -> Result<()> {
    let (mut closing, viewed_at) = (std::pin::pin!(closing), Cell::new(None));
    let mut observer = tokio::select! {
        observer = open_patiently(store, registry) => observer?,
        _ = &mut closing => return Ok(()),
    };
    let (sender, mut requests) = mpsc::channel(MOST_WAITING_REQUESTS);
    let superseded = superseded(observer.archive().store().log());
    let server = Server {
        observer: sender,
        client: observer.archive().clone(),
        asking: Arc::new(Semaphore::new(1)),
        sums: Arc::default(),
    };
    let observing = async {
        while let Some((wanted, reply)) = requests.recv().await {
            if !matches!(wanted, Wanted::NotStopped) {
                viewed_at.set(Some(Instant::now()));
            }
            if !reply.is_closed() {
                _ = reply.send(observer.snapshot(wanted).await);
            }
        }
    };
    let closed = async {
        closing.await;
        if viewed_at.get().is_some_and(|at| at.elapsed() < LAST_LOOK) {
            tokio::time::sleep(LAST_LOOK).await;
        }
    };
    let tasks = LocalSet::new();
    tokio::select! {
        never = connections::accept(listener, routes(server, access)) => match never {},
        () = tasks.run_until(observing) => Ok(()),
        () = closed => Ok(()),
        error = superseded => Err(error.into()),
    }
}

/// Returns once the store must be opened anew, whether or not anybody is looking.
async fn superseded(log: kahn_store::Log) -> kahn_store::Error {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if let Some(error) = log.read(u64::MAX).await.err().filter(kahn_store::Error::is_superseded) {
            return error;
        }
    }
}

/// Like a worker, the server may be started before its store, or while that is down.
async fn open_patiently(store: &str, registry: &Registry) -> Result<Observer> {
    loop {
        match Observer::open(store, registry.clone()).await {
            Err(error) if !error.is::<BadInput>() => tracing::warn!("{error:#}"),
            result => return result,
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

fn routes(server: Server, access: Access) -> Router {
    let mut router = Router::new()
        .route("/api/view", get(view))
        .route("/api/episode", get(episode))
        .route("/api/figures", get(figures))
        .route("/api/why", get(why))
        .route("/metrics", get(scrape))
        .route_layer(middleware::from_fn_with_state(access, guard));
    for &(path, media, text) in ASSETS {
        let path = path.strip_suffix("index.html").unwrap_or(path);
        router = router.route(path, get(async move || ([(header::CONTENT_TYPE, media)], text)));
    }
    let add_headers = async |mut response: Response| {
        response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    };
    router.layer(middleware::map_response(add_headers)).with_state(server)
}

async fn guard(
    State(access): State<Access>,
    Extension(ends): Extension<Ends>,
    request: Request,
    next: Next,
) -> Response {
    match access.check(request.headers()).and_then(|()| access.check_user(ends)) {
        Ok(()) => next.run(request).await,
        Err(refusal) => ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response(),
    }
}

impl Server {
    async fn snapshot(&self, wanted: Wanted) -> Result<Snapshot, Refusal> {
        let (reply, snapshot) = oneshot::channel();
        _ = self.observer.try_send((wanted, reply));
        snapshot.await.map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, "too many requests are waiting".into()))
    }

    async fn job(&self, name: String) -> Result<(Arc<Cluster>, Arc<JobView>), Refusal> {
        let Snapshot { cluster, mut jobs, trouble } = self.snapshot(Wanted::Named(name)).await?;
        Ok((cluster, jobs.pop().ok_or((StatusCode::NOT_FOUND, trouble.unwrap_or_default()))?))
    }
}

#[derive(Deserialize)]
struct ViewQuery {
    job: Option<String>,
}

#[derive(Serialize)]
struct View<'a> {
    cluster: &'a Cluster,
    job: Option<&'a JobView>,
    trouble: Option<&'a str>,
}

async fn view(State(server): State<Server>, Query(query): Query<ViewQuery>) -> Result<Response, Refusal> {
    let Snapshot { cluster, jobs, trouble } =
        server.snapshot(query.job.map_or(Wanted::First, Wanted::Named)).await?;
    let view = View { cluster: &cluster, job: jobs.first().map(|job| &**job), trouble: trouble.as_deref() };
    Ok(Json(view).into_response())
}

#[derive(Deserialize)]
struct EpisodeQuery {
    job: String,
    id: u64,
}

async fn episode(
    State(server): State<Server>,
    Query(query): Query<EpisodeQuery>,
) -> Result<Response, Refusal> {
    let (_, job) = server.job(query.job).await?;
    let episode = job.history.episodes.iter().find(|episode| episode.id == query.id);
    let episode =
        episode.ok_or((StatusCode::NOT_FOUND, "that event is too old; `kahn events` has it".into()))?;
    let event = &episode.example;
    let names = match &event.kind {
        EventKind::Grow { cycle, .. }
        | EventKind::Spill { cycle, .. }
        | EventKind::Deadlock { cycle, .. }
        | EventKind::OutOfMemory { cycle, .. } => &cycle[..],
        EventKind::Stall { chain, .. }
        | EventKind::Gap { sources: chain, .. }
        | EventKind::Lost { sources: chain, .. } => chain,
        EventKind::Failure { .. }
        | EventKind::Change { .. }
        | EventKind::Mend(_)
        | EventKind::Resume { .. }
        | EventKind::Recovery { .. }
        | EventKind::Move { .. } => &[],
    };
    Ok(Json(json!({ "event": event, "grown": episode.grown, "stages": stages(&job, names) })).into_response())
}

#[derive(Deserialize)]
struct FiguresQuery {
    job: String,
    #[serde(default)]
    choice: String,
}

async fn figures(
    State(server): State<Server>,
    Query(query): Query<FiguresQuery>,
) -> Result<Response, Refusal> {
    let (_, job) = server.job(query.job).await?;
    let (views, job) = job.views.as_ref().ok_or((StatusCode::NOT_FOUND, "the job has no views".into()))?;
    let sight = views.sight(&server.client, job, query.choice).await;
    let json = sight.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response())
}

#[derive(Deserialize)]
struct WhyQuery {
    job: String,
    process: String,
}

async fn why(State(server): State<Server>, Query(query): Query<WhyQuery>) -> Result<Response, Refusal> {
    let (cluster, job) = server.job(query.job).await?;
    if job.outline.stage(&query.process).is_none() {
        let hint = did_you_mean(&query.process, job.outline.processes.keys().map(String::as_str));
        return Err((StatusCode::NOT_FOUND, format!("the job has no process `{}`; {hint}", query.process)));
    }
    let _turn = server.asking.acquire().await;
    let answer = async {
        kahn_runtime::why(
            server.client.store(),
            cluster.leader.context(NO_WORKER)?,
            &job.name,
            &query.process,
        )
        .await
    };
    let why = answer.await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))?;
    let stages = stages(&job, why.waits.iter().map(|wait| &wait.process));
    Ok(Json(json!({ "why": why, "stages": stages })).into_response())
}

/// The stage of each of these processes.
fn stages<'a>(job: &JobView, processes: impl IntoIterator<Item = &'a String>) -> BTreeMap<&'a String, usize> {
    processes.into_iter().filter_map(|name| Some((name, job.outline.stage(name)?))).collect()
}

async fn scrape(State(server): State<Server>) -> Result<Response, Refusal> {
    let snapshot = server.snapshot(Wanted::NotStopped).await?;
    let text = metrics::encode(&snapshot, &mut server.sums.lock().expect("no holder panics"));
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response())
}
