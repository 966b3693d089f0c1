# `rm` deleted the old versions that a bucket keeps

Known from the manual, which warned of it. `rm` used MinIO's forced delete of a folder, which takes every version.
It now deletes by key, a thousand with each request, as it did on other servers. That is slower for a large job.
`objects_take_two_requests_a_thousand` fails if a request is a forced delete. No versioned bucket was tried.
