# shellcheck shell=bash
# For scripts that need a chain. It moves to a temporary folder, which is removed when the script ends.

cd "$(mktemp -d)"
trap 'if [ -n "${devnet-}" ]; then kill $devnet; wait $devnet || true; fi; rm -r "$PWD"' EXIT
export XDG_STATE_HOME=$PWD/state

# start_devnet PROGRAM: starts one producer, and sets MARROWGATE_API and MARROWGATE_KEY.
start_devnet() {
  "$1" devnet --dir net --producers 1 --block-time 200ms > devnet.log &
  devnet=$!
  timeout 60 sh -c 'until grep -q "export MARROWGATE_KEY" devnet.log; do sleep 0.1; done'
  eval "$(grep -E '^ *export MARROWGATE_' devnet.log)"
}
