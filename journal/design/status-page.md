# A status page that outlasts its node

The page of 0.2.0 reloaded itself with `<meta http-equiv="refresh">`, and only the leader served it. One failed reload
replaced the tab by the browser's error page, at the moment when an operator needs it. Every reload also dropped the
selection and the focus. Only the chosen options were built; the others were rejected by argument, and nothing was timed.

## Refreshing

| Option | Result |
|---|---|
| Keep the reload, and redirect followers to the leader | The tab still ends when its own node dies |
| Fetch the page and replace `body.innerHTML` | Survives a failure, but drops the selection and the focus as the reload does |
| Fetch JSON and render in the browser | Moves all formatting and escaping into a script, which only browser tests reach |
| **Fetch the page and patch the differences** | About 70 lines of script. Rows have ids, so a new job does not rewrite the rows below it |

`fetch` rejects a relative URL if the page's own URL holds credentials, so the script builds it from `location.origin`.

The script does not switch to another meta node by itself. The browser keeps passwords and certificate exceptions per
origin, so the page would have to carry the token and the server would have to accept cross-origin requests. It keeps the
last data under a notice with links instead.

## Followers

A follower fetches `/v1/overview` from the leader and renders it. Only a leader answers that route, so two followers
cannot forward a request in a cycle. A follower caches nothing: it would have data only if someone had been watching, and
that viewer's tab already holds it.

## False alarms

`under_replicated` also counts a job's first standbys and the shards that it is saving, so every healthy ingest was red.
Hiding the count while all nodes are live would hide a version whose copies are all lost. The blob directory counts the
shards of committed versions separately instead, and segments count only after ingest.

## Layout

Below a breakpoint each table row becomes a block of labelled cells. The first guess, 760 px, left the job table 97 px too
wide in an 800 px window; it is 1,000 px.
