// Downloads the prefilter through libcurl on the program's own event loop, as a browser would with its network stack.
//
// Usage: fetch_test CLIENT_TOML FILTER_URL CA_FILE

#include <blindlist.h>
#include <curl/curl.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "expect.h"

enum { TIMEOUT_SECONDS = 60, POLL_INTERVAL_MS = 20, MAX_CONFIG_SIZE = 1 << 20 };

typedef struct {
  BlindlistFetch *fetch;
  CURL *curl;
  struct curl_slist *headers;
  bool is_snapshot, has_status;
  // The connection fails after this many more bytes.
  size_t remaining_size;
} Transfer;

typedef struct {
  // Carries pointers to new transfers from the library's thread to the event loop.
  int pipe[2];
  const char *ca_file;
  CURLM *multi;
  int snapshot_count, range_count;
  atomic_int reset_count;
} Network;

static atomic_int unfinished_transfer_count;

static void report_status(Transfer *transfer) {
  long status = 0;
  curl_off_t retry_after = 0;
  curl_easy_getinfo(transfer->curl, CURLINFO_RESPONSE_CODE, &status);
  curl_easy_getinfo(transfer->curl, CURLINFO_RETRY_AFTER, &retry_after);
  if (status && !transfer->has_status) blindlist_set_fetch_status(transfer->fetch, (uint16_t)status, (uint32_t)retry_after);
  transfer->has_status = true;
}

static size_t write_body(char *data, size_t element_size, size_t size, void *context) {
  Transfer *transfer = context;
  size = element_size * size < transfer->remaining_size ? element_size * size : transfer->remaining_size;
  transfer->remaining_size -= size;
  report_status(transfer);
  return blindlist_write_fetch_body(transfer->fetch, data, size) ? size : 0;
}

static void start_fetch(void *context, const BlindlistFetchRequest *request, BlindlistFetch *fetch) {
  Network *network = context;
  Transfer *transfer = malloc(sizeof *transfer);
  EXPECT(transfer != NULL);
  unfinished_transfer_count++;
  *transfer = (Transfer){fetch, curl_easy_init(), NULL, strstr(request->url, ".snapshot"), false, request->max_size};
  if (request->range) {
    char header[64];
    snprintf(header, sizeof header, "Range: %s", request->range);
    transfer->headers = curl_slist_append(NULL, header);
  }
  curl_easy_setopt(transfer->curl, CURLOPT_URL, request->url);
  curl_easy_setopt(transfer->curl, CURLOPT_HTTPHEADER, transfer->headers);
  curl_easy_setopt(transfer->curl, CURLOPT_CAINFO, network->ca_file);
  curl_easy_setopt(transfer->curl, CURLOPT_WRITEFUNCTION, write_body);
  curl_easy_setopt(transfer->curl, CURLOPT_WRITEDATA, transfer);
  curl_easy_setopt(transfer->curl, CURLOPT_PRIVATE, transfer);
  EXPECT(write(network->pipe[1], &transfer, sizeof transfer) == sizeof transfer);
}

static void count_reset(void *context) { ((Network *)context)->reset_count++; }

static void finish_transfer(Transfer *transfer, uint32_t outcome) {
  blindlist_finish_fetch(transfer->fetch, outcome);
  curl_easy_cleanup(transfer->curl);
  curl_slist_free_all(transfer->headers);
  free(transfer);
  unfinished_transfer_count--;
}

// Postpones the first request for the snapshot, and cuts the second one in half.
static void poll_network(Network *network) {
  Transfer *transfer;
  int count;
  while (read(network->pipe[0], &transfer, sizeof transfer) == sizeof transfer) {
    int attempt = transfer->is_snapshot ? ++network->snapshot_count : 0;
    network->range_count += transfer->headers != NULL;
    if (attempt == 2) transfer->remaining_size /= 2;
    if (attempt == 1) {
      finish_transfer(transfer, BLINDLIST_FETCH_DEFERRED);
    } else {
      curl_multi_add_handle(network->multi, transfer->curl);
    }
  }
  curl_multi_poll(network->multi, NULL, 0, POLL_INTERVAL_MS, NULL);
  curl_multi_perform(network->multi, &count);
  for (CURLMsg *message; (message = curl_multi_info_read(network->multi, &count));) {
    uint32_t outcome = message->data.result == CURLE_OK ? BLINDLIST_FETCH_ENDED : BLINDLIST_FETCH_UNREACHABLE;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, (char **)&transfer);
    report_status(transfer);
    curl_multi_remove_handle(network->multi, transfer->curl);
    finish_transfer(transfer, outcome);
  }
}

static void test_download(const BlindlistClient *client, Network *network) {
  BlindlistStatus status = {0};
  BlindlistEvent *event = NULL;
  time_t deadline = time(NULL) + TIMEOUT_SECONDS;
  while (status.version == 0 || status.filter_version != status.version) {
    poll_network(network);
    EXPECT(blindlist_get_status(client, &status) == BLINDLIST_CODE_OK && time(NULL) < deadline);
  }
  EXPECT(network->snapshot_count >= 3 && network->range_count >= 1);
  EXPECT(blindlist_submit_check(client, 0, 0, "phishing.test", strlen("phishing.test")) == BLINDLIST_CODE_OK);
  EXPECT(blindlist_receive_event(client, 0, &event) == BLINDLIST_CODE_OK && event->is_suspected);
  blindlist_free_event(event);
  EXPECT(network->reset_count == 0 && blindlist_notify_network_change(client) == BLINDLIST_CODE_OK);
  while (network->reset_count == 0) {
    poll_network(network);
    EXPECT(time(NULL) < deadline);
  }
}

static void test_request_that_outlives_its_client(BlindlistClient *client, Network *network) {
  Transfer *transfer;
  EXPECT(read(network->pipe[0], &transfer, sizeof transfer) == sizeof transfer);
  blindlist_stop_client(client);
  EXPECT(!blindlist_write_fetch_body(transfer->fetch, "late", 4) && !blindlist_write_fetch_body(NULL, "", 0));
  finish_transfer(transfer, BLINDLIST_FETCH_ENDED);
}

int main(int argc, char **argv) {
  static char config[MAX_CONFIG_SIZE];
  FILE *file = argc == 4 ? fopen(argv[1], "rb") : NULL;
  EXPECT(file != NULL && curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  size_t config_size = fread(config, 1, sizeof config, file);
  fclose(file);
  alarm(2 * TIMEOUT_SECONDS);
  Network network = {.ca_file = argv[3], .multi = curl_multi_init()};
  BlindlistFetcher fetcher = {.context = &network, .reset_connections = count_reset};
  const char *sources[] = {argv[2]};
  BlindlistOptions options = {
      .struct_size = sizeof options, .filter_sources = sources, .filter_source_count = 1, .fetcher = &fetcher};
  BlindlistClient *client = NULL;
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_INVALID_ARGUMENT);
  fetcher.start_fetch = start_fetch;
  EXPECT(pipe(network.pipe) == 0);
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_OK);
  test_request_that_outlives_its_client(client, &network);
  EXPECT(fcntl(network.pipe[0], F_SETFL, O_NONBLOCK) == 0);
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_OK);
  test_download(client, &network);
  blindlist_stop_client(client);
  // The client may have started a request just before it stopped.
  while (unfinished_transfer_count > 0) poll_network(&network);
  curl_multi_cleanup(network.multi);
  puts("fetch_test passed");
  return 0;
}
