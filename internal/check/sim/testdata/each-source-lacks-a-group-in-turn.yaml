# Three groups in a row are each whole at one source only, and all come after the last fault. The judge must not call that oscillation.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 20ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r2], join: 14.451s}
faults:
  - {do: truncate, sources: {name: spare}, at: 13.776s, finish: true}
  - {do: drop, sources: {name: main}, at: 13.918s, for: 1.536s}
  - {do: truncate, sources: {name: spare}, at: 15.454s}
