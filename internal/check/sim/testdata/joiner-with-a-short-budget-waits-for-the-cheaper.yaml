# A source that trails by a hair over 500 ms still bounds how early an unseen one can be, so a joiner has time to wait for it.
mesh:
  links:
    - {between: [r4, r2], rtt: 8ms}
channels:
  - path: news/one
    sources:
      - {name: main, at: [r4], skew: 500ms, jitter: 35ms}
      - {name: spare, at: [r2], cost: 2}
viewers:
  - {at: [r2], join: 17.545s, budget: 3.5s}
