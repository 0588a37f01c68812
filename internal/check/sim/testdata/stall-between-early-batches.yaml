# A source without timestamps, in two batches a group, stalls between its first groups. The stall is no period.
mesh:
  links:
    - {between: [r5, r2], rtt: 20ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r2], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r5], join: 9.58s}
faults:
  - {do: stall, sources: {name: main}, at: 11.193s, for: 7.899s}
