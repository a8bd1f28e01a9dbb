// Times the C ABI's ways to check URLs. extension/test/measure.js runs it.
//
// Usage: measure_checks CLIENT_TOML URL_FILE [FILTER_SOURCE]

#include <blindlist.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { SINGLE_URL_COUNT = 20, MAX_URL_COUNT = 100000 };

static void exit_on_error(BlindlistCode code) {
  if (code != BLINDLIST_CODE_OK) {
    fprintf(stderr, "%s\n", blindlist_get_last_error());
    exit(1);
  }
}

static char *read_file(const char *path) {
  char *text = NULL;
  size_t capacity = 0;
  FILE *file = fopen(path, "r");
  if (file == NULL || getdelim(&text, &capacity, '\0', file) < 0) {
    perror(path);
    exit(1);
  }
  fclose(file);
  return text;
}

static double read_milliseconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void print_row(const char *name, double start, BlindlistEvent **events, size_t count) {
  size_t refused_count = 0;
  for (size_t index = 0; index < count; index++) {
    refused_count += events[index]->verdict == BLINDLIST_VERDICT_REFUSED;
    blindlist_free_event(events[index]);
  }
  printf("%s: %zu URLs, %.3f ms, %zu refused\n", name, count, read_milliseconds() - start, refused_count);
}

int main(int argc, char **argv) {
  if (argc < 3) {
    fprintf(stderr, "usage: measure_checks CLIENT_TOML URL_FILE [FILTER_SOURCE]\n");
    return 2;
  }
  BlindlistClient *client;
  char *config = read_file(argv[1]);
  BlindlistOptions options = {
      .struct_size = sizeof options, .filter_sources = (const char *const *)&argv[3], .filter_source_count = argc > 3};
  exit_on_error(blindlist_start_client_with_options(config, strlen(config), &options, &client));
  sleep(3);

  static BlindlistText urls[MAX_URL_COUNT];
  static BlindlistEvent *events[MAX_URL_COUNT];
  size_t url_count = 0, index;
  for (char *url = strtok(read_file(argv[2]), "\n"); url && url_count < MAX_URL_COUNT; url = strtok(NULL, "\n")) {
    urls[url_count++] = (BlindlistText){url, strlen(url)};
  }

  double start = read_milliseconds();
  for (index = 0; index < SINGLE_URL_COUNT && index < url_count; index++) {
    exit_on_error(blindlist_check_url(client, 0, urls[index].data, urls[index].size, &events[index]));
  }
  print_row("C, one at a time", start, events, index);

  start = read_milliseconds();
  exit_on_error(blindlist_check_urls(client, 1, urls, url_count, events));
  print_row("C, blindlist_check_urls", start, events, url_count);
  blindlist_stop_client(client);
  return 0;
}
