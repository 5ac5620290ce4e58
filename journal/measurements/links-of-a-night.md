# What limits the links of a night

**Questions.** In item epochs and copies the links idle with full queues, at about 100 MB/s. Is that the window, the number of connections or the number of peers?
What do a worker's cores do on such machines? Loopback has neither limit, so this takes 12 workers of 8 cores.
