# A pause of the ingress leaves two groups whole but stale. Nothing can fill that hole,
# so the next group does not wait.
mesh:
  links:
    - {between: [edge, a], rtt: 20ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [a], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [edge], join: 1s, budget: 3s}
faults:
  - {do: pause, relays: [a], at: 3s, for: 2s}
