# shellcheck shell=bash
# Leaves lasting state that rules 7 added in a running `kestrel up`. It follows rules-6.sh.

number() { grep -oE "$1 [0-9]+" | grep -oE '[0-9]+' | head -n 1; }
open() { kestrel admin open-account --new-key "$1.key" --deposit 900 | number account; }
approved() { kestrel admin approve "$("$@" 2>&1 | number proposal)" --key second.key; }

# A risk key, a firm's limits, a kill switch that stays on, and a token for one logon.
firm=$(open firm)
kestrel key add "$(kestrel key new risk.key --account "$firm")" --role risk --key firm.key
kestrel order buy 0.001 BTC 61000 --key firm.key
kestrel risk limit "$firm" --order 500 --position 2500 --markets BTC,ETH --key risk.key
kestrel risk kill --key risk.key
as 2 token new --trade --one-logon

# One account that is closed, and one that waits for custody.
closed=$(open closed) closing=$(open closing)
for account in "$closed" "$closing"; do
    approved kestrel admin close-account "$account" --to somewhere
done
until request=$(kestrel admin closing "$closed" | grep -oE 'closing-[0-9-]+'); do sleep 0.1; done
kestrel admin withdrawals confirm "$closed" "$request"

# A recovery that is under way. The operators' keys must first be as old as its delay.
approved kestrel admin recovery-delay 30
lost=$(open lost)
sleep 32
approved kestrel admin recover "$lost" "$(kestrel key new found.key --account "$lost")"
