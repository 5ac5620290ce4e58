# The peer transport

## Problem

Nodes need streams that are ordered and exactly-once across broken connections, authenticated, fast
enough for a 10 Gbit/s link on one core, and cheap enough for 1,000 processes on one machine. A stream
must also report a silent peer without blaming it for a local pause.

All figures are from `bench/transport_benchmark.cc` over loopback, in a 32-core AMD EPYC virtual
machine that other work kept at a load average of 40 to 70. Ranges cover three runs. Rates per second
of thread CPU time suffer less from that load than wall-clock figures do. No real link was measured.

## Design

- **One connection per (sender, receiver, channel).** The kernel then does the multiplexing, and bulk
  data cannot delay a heartbeat. It costs more handshakes than one connection per pair.
- **Sequence numbers are byte offsets.** One acknowledgement type covers whole packets and progress
  inside a large one, and a new connection resumes in the middle of a packet. With packet numbers, a
  link that resets more often than one packet takes would never deliver it.
- **Acknowledgements** are immediate if the sender waits on a callback, and otherwise wait for 20 ms
  or 4 MiB.
- **OpenSSL is driven directly.** A write encrypts up to 1 MiB of records into one buffer per thread
  and makes one system call. `asio::ssl` makes a call per 16 KiB record and keeps its buffers for the
  life of each connection; it was not built or measured.
- **Loopback connections drop TLS after the handshake**, unless `encrypt_loopback` is set.
- **Timeouts use a clock that advances by at most 150 ms per 100 ms tick**, so they stop while the
  local process is paused and stretch while it is overloaded.

## Throughput

The roofline here is the kernel. A bare `write` and `read` loop (one run) sends 2.1 GB per core-second
with 256 KiB calls and 3.0 with 1 MiB calls, and receives 3.8 and 5.5. AES-128-GCM runs at 8.4 GB/s,
and XXH3 at 10.4 GB/s in the packaged library and 29.7 GB/s when compiled for AVX2.

GB per core-second with 1 MiB packets, in alternating runs. Each row adds one change.

| Version | Plaintext send | Plaintext receive | TLS send | TLS receive |
|---|---|---|---|---|
| Packaged XXH3, 256 KiB per call | 1.9-2.7 | 2.5-2.8 | 1.3-1.5 | 1.2-1.4 |
| XXH3 with AVX2 | 2.4-3.0 | 2.3-3.8 | 1.4-1.6 | 1.5-1.9 |
| 1 MiB per call (chosen) | 2.4-3.1 | 3.5-4.4 | 1.7-1.8 | 1.7-1.9 |
| The same, measured again later | 2.2-2.5 | 3.2-3.6 | 1.7-1.9 | 1.2-1.5 |

So TLS takes about 1.4 times the CPU to send and 2 to 2.5 times to receive. Sending meets the aim of
1.5 GB/s per core; receiving met it in one series and missed it by up to 22% in the other. The larger
writes cost memory: a TLS connection whose socket is full holds up to 1 MiB of ciphertext.

| Other measures | Plaintext | TLS |
|---|---|---|
| Packet and acknowledgement round trip | 26-31 us | 35-57 us |
| 64-byte packets per second | 0.8-1.4 million | 0.7-1.0 million |
| Handshake, both ends | 1.6-1.8 core-ms | 1.5-1.6 core-ms |
| Heap per idle connection, both ends | 3.8 kB | 56 kB |
| Longest turn of the loop during a 1 GiB packet, sender | 5-8 ms | 2-5 ms |
| The same, receiver | 15-23 ms | 10-14 ms |

The longest turns are wall-clock times. They include preemption and, on the receiver, freeing the
packet; the shares were not separated. The transport's own work per turn is at most 2 MiB.

At 1.6 ms each, the 200,000 connections of 1,000 nodes on one machine project to 320 core-seconds of
handshakes. Session resumption would reduce that and was not tried.

## Reconnecting

TCP doubles its retransmission timeout, so after a long partition an existing connection stays silent
for about as long again. Redialing on every silence would fix that, but a paused or overloaded peer
would then get a handshake per stream several times a second, when it can least afford them. So the
sender asks its kernel which case it is in (`TCP_INFO`):

- Retransmitting, or no answer to a SYN: it dials every 300 ms, which costs the peer nothing.
- The peer's kernel answers but its process does not: it dials after 2 s, then after 2, 4 and 8 s.

The old connection stays in use until the new one has resumed the session. With all packets dropped
for 0.7, 3.65 and 7 s, delivery resumed 90, 180 and 136 ms after the partition ended (one run each).
A proxy that accepts bytes and discards them looks like a paused peer, so there it can take 8 s.

## 1,000 idle workers on one machine

One run, with the workers' job logic left out of the build: `cluster start` took 11.7 s and
`cluster stop` 0.7 s. The leader held 2,052 descriptors and used 0.36 cores and 52 MiB; all workers
together used 1.7 cores. A worker had 6 threads and 5.5 MB of private memory. Its RSS was 39.5 MB, of
which 34 MB were pages of the executable and libraries that all processes share.
