// Checks URLs from an event loop that never blocks on the library.
//
// Usage: check_urls CLIENT_TOML STATE_DIRECTORY FILTER_SOURCE URL...

#include <blindlist.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#ifdef _WIN32
#include <windows.h>
#define WAIT_FOR_HANDLE(handle) WaitForSingleObject((HANDLE)(handle), INFINITE)
#else
#include <poll.h>
#define WAIT_FOR_HANDLE(handle) poll(&(struct pollfd){.fd = (int)(handle), .events = POLLIN}, 1, -1)
#endif

static void exit_on_error(BlindlistCode code) {
  if (code == BLINDLIST_CODE_OK) return;
  fprintf(stderr, "%s\n", blindlist_get_last_error());
  exit(1);
}

static const char *choose_action(const BlindlistEvent *event) {
  if (event->verdict == BLINDLIST_VERDICT_LISTED) return "listed; show the warning";
  if (event->verdict == BLINDLIST_VERDICT_SUSPECTED) return "suspected; hold the request and show a neutral page";
  if (event->is_suspected) return "suspected and refused; show the warning";
  if (event->verdict == BLINDLIST_VERDICT_NOT_LISTED) return "not listed; open the page";
  return "refused; open the page as unchecked";
}

static void show_protection(const BlindlistClient *client) {
  static const char *const STATE_NAMES[] = {"Off", "Degraded", "Protected"};
  BlindlistProtection protection;
  exit_on_error(blindlist_get_protection(client, &protection));
  fprintf(stderr, "protection: %s, cause %d\n", STATE_NAMES[protection.state], (int)protection.cause);
}

int main(int argc, char **argv) {
  static char config[1 << 20];
  FILE *file = argc > 4 ? fopen(argv[1], "rb") : NULL;
  if (!file) return fputs("usage: check_urls CLIENT_TOML STATE_DIRECTORY FILTER_SOURCE URL...\n", stderr), 2;
  size_t config_size = fread(config, 1, sizeof config, file);
  fclose(file);

  const char *sources[] = {argv[3]};
  BlindlistOptions options = {.struct_size = sizeof options, .state_directory = argv[2], .filter_sources = sources,
                              .filter_source_count = 1, .report_protection = true};
  BlindlistClient *client;
  intptr_t handle;
  exit_on_error(blindlist_start_client_with_options(config, config_size, &options, &client));
  exit_on_error(blindlist_get_event_handle(client, &handle));

  const uint64_t caller = 0;
  for (int index = 4; index < argc; index++) {
    exit_on_error(blindlist_submit_check(client, caller, (uint64_t)index, argv[index], strlen(argv[index])));
  }
  for (int pending_count = argc - 4; pending_count > 0;) {
    WAIT_FOR_HANDLE(handle);  // A browser adds the handle to its own loop instead.
    BlindlistEvent *event;
    while (blindlist_receive_event(client, 0, &event) == BLINDLIST_CODE_OK) {
      if (event->verdict == BLINDLIST_VERDICT_PROTECTION_CHANGED) {
        show_protection(client);
      } else {
        printf("%s: %s\n", argv[event->check_id], choose_action(event));
        pending_count -= event->verdict != BLINDLIST_VERDICT_SUSPECTED;
      }
      blindlist_free_event(event);
    }
  }
  blindlist_stop_client(client);
  return 0;
}
