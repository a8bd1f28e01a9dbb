# shellcheck shell=bash disable=SC2086,SC2154 # It follows "Set up the shell" of the manual.
scratch=$(mktemp -d -p .)
for party in publisher a b; do
    blindlist init root --dir $scratch/site --party $party --root-key $scratch/$party.toml
done
blindlist init generation --dir $scratch/site --root-key $scratch/publisher.toml \
    --number $generation --max-records $max_records --profile small --clients 4 --slots-per-tick 128 $SPEC_OPTIONS
install -D -m 644 -t plan $scratch/site/public/spec.toml
rm -r $scratch
{
    echo 'hosts.publisher.processes = ["publisher-0"]'
    for party in a b; do
        echo "hosts.$party-0.processes = ['$party-store-0', '$party-worker-0', '$party-worker-3', '$party-frontend-0']"
        echo "hosts.$party-1.processes = ['$party-store-1', '$party-worker-1', '$party-worker-4', '$party-frontend-1']"
        echo "hosts.$party-2.processes = ['$party-store-2', '$party-worker-2', '$party-worker-5']"
    done
} >plan/placement.toml
