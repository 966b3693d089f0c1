#!/usr/bin/env bash
# The store's servers, set up as in docs/deployment.md. HOSTS are separated by commas.
#
#   store.sh etcd DATA HOST HOSTS   runs this machine's member of etcd
#   store.sh s3 DATA HOST HOSTS     runs its MinIO server: one alone, or erasure sets of four (3 + 1)
#   store.sh init HOSTS             waits for both, and makes $KAHN_STORE with its log on these etcd hosts
set -euo pipefail

# Prints the pattern for each host, with the host in place of every @, joined by commas.
each() {
    local host joined=
    for host in ${1//,/ }; do joined+=,${2//@/$host}; done
    echo "${joined#,}"
}

case ${1:-} in
etcd)
    address=$(getent ahostsv4 "$3" | awk '{ print $1; exit }')
    exec etcd --name "$3" --data-dir "$2/etcd" --pre-vote --logger zap --log-level warn \
        --listen-peer-urls "http://$address:2380" --initial-advertise-peer-urls "http://$3:2380" \
        --listen-client-urls "http://$address:2379" --advertise-client-urls "http://$3:2379" \
        --initial-cluster "$(each "$4" @=http://@:2380)"
    ;;
s3)
    mkdir -p "$2/minio"
    # What mounting with dirsync does, for one tree. A rehearsal may keep its store in memory.
    [[ $(stat -f -c %T "$2") == tmpfs ]] || chattr +D "$2/minio"
    export MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY
    export MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off MINIO_CONN_USER_TIMEOUT=2s
    export MINIO_CI_CD=1 # or it refuses a drive on the root file system
    drives=("$2/minio")
    if [[ $4 == *,* ]]; then
        export MINIO_ERASURE_SET_DRIVE_COUNT=4 MINIO_STORAGE_CLASS_STANDARD=EC:1
        IFS=, read -ra drives <<<"$(each "$4" "http://@:9000$2/minio")"
    fi
    exec minio server --quiet --address "$3:9000" --certs-dir "$2/certs" "${drives[@]}"
    ;;
init)
    bucket=${KAHN_STORE#s3://}
    request=(curl --silent --fail --max-time 10 --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3
        --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD'
        "${AWS_ENDPOINT_URL%%,*}/${bucket%%/*}" --output /dev/null)
    while ((SECONDS < 120)); do
        { "${request[@]}" --head || "${request[@]}" --request PUT; } &&
            "$KAHN" init --trusted-network --etcd "$(each "$2" http://@:2379)" && exit
        sleep 2
    done
    echo "the store did not come up" >&2 && exit 1
    ;;
*) echo "usage: $0 etcd|s3 DATA HOST HOSTS, or init HOSTS" >&2 && exit 2 ;;
esac
