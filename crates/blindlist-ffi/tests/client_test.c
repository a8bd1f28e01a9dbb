// Exercises the whole C ABI against a running cluster whose list is extension/test/list.jsonl.
//
// Usage: client_test CLIENT_TOML [FILTER_SOURCE STATE_DIRECTORY]

#include <blindlist.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#ifdef _WIN32
#include <windows.h>
#else
#include <poll.h>
#endif

#include "expect.h"

static const char *const LISTED_URL = "https://www.phishing.test/login?user=1";
static const char *const UNLISTED_URL = "https://unlisted.test/";
enum { EVENT_TIMEOUT_MS = 60000, POLL_INTERVAL_MS = 50, FRESHNESS_MS = 600000, MAX_CONFIG_SIZE = 1 << 20 };

static bool has_prefix(BlindlistText text, const char *prefix) {
  return text.size >= strlen(prefix) && memcmp(text.data, prefix, strlen(prefix)) == 0;
}

static bool is_equal(BlindlistText text, const char *expected) {
  return text.size == strlen(expected) && has_prefix(text, expected);
}

static char config[MAX_CONFIG_SIZE];
static size_t config_size;

static void read_config(const char *path) {
  FILE *file = fopen(path, "rb");
  EXPECT(file != NULL);
  config_size = fread(config, 1, sizeof config, file);
  fclose(file);
}

static bool wait_for_handle(intptr_t handle, int timeout_ms) {
#ifdef _WIN32
  return WaitForSingleObject((HANDLE)handle, (DWORD)timeout_ms) == WAIT_OBJECT_0;
#else
  return poll(&(struct pollfd){.fd = (int)handle, .events = POLLIN}, 1, timeout_ms) == 1;
#endif
}

static void wait_until_ready(const BlindlistClient *client, bool has_filter) {
  for (int elapsed_ms = 0;; elapsed_ms += POLL_INTERVAL_MS) {
    BlindlistStatus status;
    BlindlistEvent *event = NULL;
    EXPECT(blindlist_get_status(client, &status) == BLINDLIST_CODE_OK);
    if (status.is_connected && status.version > 0 && status.filter_version == (has_filter ? status.version : 0)) {
      return;
    }
    EXPECT(elapsed_ms < EVENT_TIMEOUT_MS);
    EXPECT(blindlist_receive_event(client, POLL_INTERVAL_MS, &event) == BLINDLIST_CODE_TIMEOUT);
  }
}

static BlindlistEvent *receive_event(const BlindlistClient *client) {
  BlindlistEvent *event = NULL;
  EXPECT(blindlist_receive_event(client, EVENT_TIMEOUT_MS, &event) == BLINDLIST_CODE_OK);
  return event;
}

static void expect_phishing_match(const BlindlistEvent *event) {
  if (event->reason.size > 0) fprintf(stderr, "refused: %.*s\n", (int)event->reason.size, event->reason.data);
  EXPECT(event->verdict == BLINDLIST_VERDICT_LISTED && event->version > 0 && event->match_count == 1);
  EXPECT(event->refusal == BLINDLIST_REFUSAL_NONE);
  EXPECT(event->matches[0].threat_type == BLINDLIST_THREAT_TYPE_PHISHING);
  EXPECT(is_equal(event->matches[0].expression, "phishing.test/"));
  EXPECT(is_equal(event->matches[0].detail, "Imitates the sign-in page of Example Bank"));
}

static void test_invalid_arguments(const BlindlistClient *client) {
  BlindlistClient *other = NULL;
  BlindlistEvent *event = NULL;
  EXPECT(blindlist_start_client("trust = 1", 9, &other) == BLINDLIST_CODE_INVALID_CONFIG && other == NULL);
  EXPECT(blindlist_start_client("\xff\0", 2, &other) == BLINDLIST_CODE_INVALID_CONFIG);
  EXPECT(blindlist_check_url(NULL, 0, "a", 1, &event) == BLINDLIST_CODE_INVALID_ARGUMENT);
  EXPECT(strcmp(blindlist_get_last_error(), "client is NULL") == 0);
  EXPECT(blindlist_check_url(client, 0, "a", 1, NULL) == BLINDLIST_CODE_INVALID_ARGUMENT);
  EXPECT(blindlist_submit_check(client, 0, 0, NULL, 0) == BLINDLIST_CODE_INVALID_ARGUMENT);
  EXPECT(blindlist_submit_check(client, 0, 0, "a", SIZE_MAX) == BLINDLIST_CODE_INVALID_ARGUMENT);
  BlindlistOptions options = {0};
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &other) == BLINDLIST_CODE_INVALID_ARGUMENT);
  options = (BlindlistOptions){.struct_size = sizeof options, .filter_source_count = 1};
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &other) == BLINDLIST_CODE_INVALID_ARGUMENT);
  EXPECT(blindlist_update_config(client, "trust = 1", 9) == BLINDLIST_CODE_INVALID_CONFIG);
  EXPECT(blindlist_update_config(client, config, config_size) == BLINDLIST_CODE_OK);
  blindlist_free_event(NULL);
  blindlist_stop_client(NULL);
}

static void test_blocking_checks(const BlindlistClient *client) {
  BlindlistEvent *event = NULL;
  EXPECT(blindlist_check_url(client, 1, LISTED_URL, strlen(LISTED_URL), &event) == BLINDLIST_CODE_OK);
  expect_phishing_match(event);
  blindlist_free_event(event);

  EXPECT(blindlist_check_url(client, 1, UNLISTED_URL, strlen(UNLISTED_URL), &event) == BLINDLIST_CODE_OK);
  EXPECT(event->verdict == BLINDLIST_VERDICT_NOT_LISTED && event->version > 0 && event->match_count == 0);
  uint64_t validity_ms = 0;
  EXPECT(blindlist_get_remaining_validity(client, event->version, &validity_ms) == BLINDLIST_CODE_OK);
  EXPECT(validity_ms > 0 && validity_ms <= FRESHNESS_MS);
  EXPECT(blindlist_get_remaining_validity(client, event->version + 1, &validity_ms) == BLINDLIST_CODE_OK);
  EXPECT(validity_ms == 0);
  blindlist_free_event(event);

  static char long_url[3 << 20];
  memset(long_url, 'a', sizeof long_url);
  EXPECT(blindlist_check_url(client, 1, long_url, sizeof long_url, &event) == BLINDLIST_CODE_OK);
  EXPECT(event->verdict == BLINDLIST_VERDICT_REFUSED && has_prefix(event->reason, "url_too_long: "));
  EXPECT(event->refusal == BLINDLIST_REFUSAL_URL_TOO_LONG);
  blindlist_free_event(event);

  const char *quoted_url = "<https://unlisted.test/>";
  EXPECT(blindlist_check_url(client, 1, quoted_url, strlen(quoted_url), &event) == BLINDLIST_CODE_OK);
  EXPECT(event->verdict == BLINDLIST_VERDICT_REFUSED && has_prefix(event->reason, "invalid_url: "));
  EXPECT(event->refusal == BLINDLIST_REFUSAL_INVALID_URL);
  blindlist_free_event(event);
}

static void test_asynchronous_check(const BlindlistClient *client, bool has_filter) {
  EXPECT(blindlist_submit_check(client, 2, 77, LISTED_URL, strlen(LISTED_URL)) == BLINDLIST_CODE_OK);
  if (has_filter) {
    BlindlistEvent *provisional = NULL;
    EXPECT(blindlist_receive_event(client, 0, &provisional) == BLINDLIST_CODE_OK);
    EXPECT(provisional->check_id == 77 && provisional->verdict == BLINDLIST_VERDICT_SUSPECTED);
    EXPECT(provisional->threat_type == BLINDLIST_THREAT_TYPE_PHISHING);
    EXPECT(provisional->verified_threat_type == BLINDLIST_THREAT_TYPE_NONE);
    blindlist_free_event(provisional);
  }
  BlindlistEvent *event = receive_event(client);
  // The record is provisional if it arrives before the answers of the URL's other expressions.
  if (!has_filter && event->verdict == BLINDLIST_VERDICT_SUSPECTED) {
    EXPECT(event->check_id == 77 && event->is_suspected && event->version > 0 && event->match_count == 1);
    EXPECT(event->verified_threat_type == BLINDLIST_THREAT_TYPE_PHISHING && event->matches[0].detail.size == 0);
    blindlist_free_event(event);
    event = receive_event(client);
  }
  EXPECT(event->check_id == 77);
  expect_phishing_match(event);
  blindlist_free_event(event);
}

static void test_handle_and_cancellation(const BlindlistClient *client) {
  intptr_t handle = 0;
  EXPECT(blindlist_get_event_handle(client, &handle) == BLINDLIST_CODE_OK && !wait_for_handle(handle, 0));
  // A check may finish before it is cancelled, but not that of each new caller.
  bool is_cancelled = false;
  for (uint64_t caller = 100; !is_cancelled; caller++) {
    EXPECT(caller < 110);
    EXPECT(blindlist_submit_check(client, caller, 78, LISTED_URL, strlen(LISTED_URL)) == BLINDLIST_CODE_OK);
    EXPECT(blindlist_cancel_check(client, caller, 78) == BLINDLIST_CODE_OK);
    for (bool is_final = false; !is_final;) {
      BlindlistEvent *event = NULL;
      EXPECT(wait_for_handle(handle, EVENT_TIMEOUT_MS));
      EXPECT(blindlist_receive_event(client, 0, &event) == BLINDLIST_CODE_OK && event->check_id == 78);
      is_final = event->verdict != BLINDLIST_VERDICT_SUSPECTED;
      is_cancelled = event->refusal == BLINDLIST_REFUSAL_CANCELLED;
      blindlist_free_event(event);
    }
    EXPECT(!wait_for_handle(handle, 0));
  }
}

static void test_network_change(const BlindlistClient *client) {
  BlindlistEvent *event = NULL;
  EXPECT(blindlist_notify_network_change(client) == BLINDLIST_CODE_OK);
  EXPECT(blindlist_check_url(client, 4, LISTED_URL, strlen(LISTED_URL), &event) == BLINDLIST_CODE_OK);
  expect_phishing_match(event);
  blindlist_free_event(event);
}

// The first client loads the prefilter from its second source. The next has no working source and finds it on disk.
// So does a client that finds the directory locked.
static void test_state_directory(const char *filter_source, const char *state_directory) {
  const char *sources[] = {"missing-directory", filter_source};
  BlindlistOptions options = {.struct_size = sizeof options, .state_directory = state_directory, .filter_sources = sources};
  for (int run = 0; run < 2; run++) {
    BlindlistClient *client = NULL, *other = NULL;
    options.filter_source_count = run == 0 ? 2 : 1;
    EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_OK);
    EXPECT(blindlist_start_client_with_options(config, config_size, &options, &other) == BLINDLIST_CODE_OK);
    wait_until_ready(other, true);
    blindlist_stop_client(other);
    wait_until_ready(client, true);
    test_asynchronous_check(client, true);
    blindlist_stop_client(client);
  }
}

static BlindlistProtection wait_for_cause(const BlindlistClient *client, BlindlistProtectionCause cause) {
  BlindlistProtection protection;
  do {
    BlindlistEvent *event = receive_event(client);
    EXPECT(event->verdict == BLINDLIST_VERDICT_PROTECTION_CHANGED && !event->is_suspected);
    blindlist_free_event(event);
    EXPECT(blindlist_get_protection(client, &protection) == BLINDLIST_CODE_OK);
  } while (protection.cause != cause);
  return protection;
}

static BlindlistClient *start_reporting_client(const char *filter_source, bool disable_links) {
  BlindlistOptions options = {.struct_size = sizeof options, .filter_sources = &filter_source, .filter_source_count = 1,
                              .report_protection = true, .disable_links = disable_links};
  BlindlistClient *client = NULL;
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_OK);
  return client;
}

static void test_protection_events(const char *filter_source) {
  BlindlistClient *client = start_reporting_client(filter_source, false);
  BlindlistProtection protection = wait_for_cause(client, BLINDLIST_PROTECTION_CAUSE_NONE);
  EXPECT(protection.state == BLINDLIST_PROTECTION_STATE_PROTECTED && protection.list_age_seconds < 3600);
  blindlist_stop_client(client);

  client = start_reporting_client("missing-directory", true);
  protection = wait_for_cause(client, BLINDLIST_PROTECTION_CAUSE_DOWNLOAD_FAILED);
  EXPECT(protection.state == BLINDLIST_PROTECTION_STATE_OFF && protection.list_age_seconds == UINT64_MAX);
  EXPECT(protection.download_fault == BLINDLIST_DOWNLOAD_FAULT_MISSING);
  blindlist_stop_client(client);
}

static void test_client_without_links(const char *filter_source) {
  BlindlistClient *client = start_reporting_client(filter_source, true);
  wait_for_cause(client, BLINDLIST_PROTECTION_CAUSE_LINKS_DISABLED);
  EXPECT(blindlist_update_prefilter(client) == BLINDLIST_CODE_OK);
  EXPECT(wait_for_cause(client, BLINDLIST_PROTECTION_CAUSE_LINKS_DISABLED).state == BLINDLIST_PROTECTION_STATE_DEGRADED);
  for (int is_listed = 0; is_listed < 2; is_listed++) {
    const char *url = is_listed ? LISTED_URL : UNLISTED_URL;
    BlindlistEvent *event = NULL;
    EXPECT(blindlist_check_url(client, 0, url, strlen(url), &event) == BLINDLIST_CODE_OK);
    EXPECT(event->refusal == BLINDLIST_REFUSAL_LINKS_DISABLED && event->is_suspected == is_listed);
    EXPECT(event->threat_type == (is_listed ? BLINDLIST_THREAT_TYPE_PHISHING : BLINDLIST_THREAT_TYPE_NONE));
    blindlist_free_event(event);
  }
  blindlist_stop_client(client);
}

// The fields after `struct_size` are not read. `disable_links` would fail the start or the wait.
static void test_options_of_release_0_2(BlindlistOptions options, bool has_filter) {
  BlindlistClient *client = NULL;
  options.disable_links = true;
  if (!has_filter) {
    EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_INVALID_ARGUMENT);
  }
  options.struct_size = 5 * sizeof(size_t);
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_OK);
  wait_until_ready(client, has_filter);
  blindlist_stop_client(client);
}

static void test_batch_larger_than_queue(const BlindlistClient *client) {
  BlindlistStatus status;
  EXPECT(blindlist_get_status(client, &status) == BLINDLIST_CODE_OK);
  // Each URL has two expressions of its own.
  size_t count = status.queue_capacity;
  char(*buffers)[64] = calloc(count, sizeof *buffers);
  BlindlistText *urls = calloc(count, sizeof *urls);
  BlindlistEvent **events = calloc(count, sizeof *events);
  EXPECT(buffers && urls && events);
  for (size_t index = 0; index < count; index++) {
    int size = snprintf(buffers[index], sizeof *buffers, "%zu.%s.test/a", index, index % 3 ? "unlisted" : "phishing");
    urls[index] = (BlindlistText){buffers[index], (size_t)size};
  }
  EXPECT(blindlist_check_urls(client, 3, urls, count, events) == BLINDLIST_CODE_OK);
  for (size_t index = 0; index < count; index++) {
    EXPECT(events[index]->check_id == index);
    EXPECT(events[index]->verdict == (index % 3 ? BLINDLIST_VERDICT_NOT_LISTED : BLINDLIST_VERDICT_LISTED));
    blindlist_free_event(events[index]);
  }
  free(buffers);
  free(urls);
  free(events);
}

static void test_pending_limit(const BlindlistClient *client) {
  size_t size = strlen(UNLISTED_URL);
  for (uint64_t check_id = 0; check_id < BLINDLIST_MAX_PENDING_CHECKS; check_id++) {
    EXPECT(blindlist_submit_check(client, 1, check_id, UNLISTED_URL, size) == BLINDLIST_CODE_OK);
  }
  EXPECT(blindlist_submit_check(client, 1, 0, UNLISTED_URL, size) == BLINDLIST_CODE_TOO_MANY_PENDING_CHECKS);
  blindlist_free_event(receive_event(client));
  EXPECT(blindlist_submit_check(client, 1, 0, UNLISTED_URL, size) == BLINDLIST_CODE_OK);
}

int main(int argc, char **argv) {
  EXPECT(argc == 2 || argc == 4);
  bool has_filter = argc == 4;
  read_config(argv[1]);
  BlindlistClient *client = NULL;
  BlindlistOptions options = {.struct_size = sizeof options, .filter_sources = (const char *const *)&argv[2]};
  if (has_filter) {
    EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_INVALID_ARGUMENT);
    options.filter_source_count = 1;
  }
  EXPECT(blindlist_start_client_with_options(config, config_size, &options, &client) == BLINDLIST_CODE_OK);
  wait_until_ready(client, has_filter);
  test_invalid_arguments(client);
  test_blocking_checks(client);
  test_asynchronous_check(client, has_filter);
  test_handle_and_cancellation(client);
  test_network_change(client);
  test_batch_larger_than_queue(client);
  test_pending_limit(client);
  blindlist_stop_client(client);
  test_options_of_release_0_2(options, has_filter);
  if (has_filter) {
    test_state_directory(argv[2], argv[3]);
    test_protection_events(argv[2]);
    test_client_without_links(argv[2]);
  }
  printf("client_test passed %s a prefilter\n", has_filter ? "with" : "without");
  return 0;
}
